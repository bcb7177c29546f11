#include "link/spool/run_writer.h"

namespace pgdiode {

size_t RunWriter::TargetContent() const {
  return static_cast<size_t>(std::min<double>(ratio_ * limits_.target_symbols * limits_.symbol_size,
                                              static_cast<double>(limits_.log_content)));
}

bool RunWriter::Fits(const FrameBody& body) {
  const double ratio = static_cast<double>(body.content_size()) / static_cast<double>(body.bytes().size());
  const uint32_t symbols = body.Symbols(limits_.symbol_size);
  // A small frame compresses worse than a full one would, so it can only raise the estimate.
  if (symbols >= limits_.target_symbols / 4 || ratio > ratio_) ratio_ = ratio;
  return symbols <= limits_.max_symbols;
}

Frame RunWriter::Sign(FrameHeader header, const FrameBody& body) {
  next_.count = body.Symbols(limits_.symbol_size);
  if (next_.first > 0 && next_.end() > limits_.segment_symbols) {
    ++next_.segment.number;
    next_.first = 0;
  }
  header.place = next_;
  next_.first = next_.end();
  return Frame::Sign(header, body, signer_);
}

}  // namespace pgdiode
