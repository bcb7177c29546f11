#pragma once

#include <boost/intrusive/set.hpp>

#include "sender/wave_block.h"

namespace pgdiode {

// Blocks whose waves are booked, by when the next is due. It owns none of them, and allocates nothing. A
// block keeps its symbols while it is here.
class WaveQueue {
 public:
  void Add(Booking& booking, Instant due) {
    booking.due = due;
    booking.queued = true;
    bookings_.insert(booking);
    bytes_ += booking.block.symbols.bytes();
    spilled_bytes_ += booking.block.spilled_bytes();
  }
  Booking& Remove(Booking& booking) {
    bookings_.erase(bookings_.iterator_to(booking));
    booking.queued = false;
    bytes_ -= booking.block.symbols.bytes();
    spilled_bytes_ -= booking.block.spilled_bytes();
    return booking;
  }
  Booking& first() { return *bookings_.begin(); }
  Booking& Take() { return Remove(first()); }

  Instant due() const { return bookings_.empty() ? Instant::max() : bookings_.begin()->due; }
  size_t bytes() const { return bytes_; }  // In memory.
  size_t spilled_bytes() const { return spilled_bytes_; }

  // Puts off the blocks whose latest wave was made at `made`.
  void Postpone(Instant made, Duration delay) {
    Bookings later;
    for (auto at = bookings_.lower_bound(made); at != bookings_.end();) {
      Booking& booking = *at++;
      if (booking.last_wave != made) continue;
      bookings_.erase(bookings_.iterator_to(booking));
      booking.due += delay;
      later.insert(booking);
    }
    bookings_.merge(later);
  }

 private:
  struct Due {
    using type = Instant;
    const Instant& operator()(const Booking& booking) const { return booking.due; }
  };
  using Bookings = boost::intrusive::multiset<Booking, boost::intrusive::key_of_value<Due>>;

  Bookings bookings_;
  size_t bytes_ = 0;
  size_t spilled_bytes_ = 0;
};

}  // namespace pgdiode
