// Asks many historians at once, and each one's mirrors in turn until one answers.
#pragma once

#include "hub/fdw/question.h"
#include "hub/fdw/row_store.h"

namespace pgdiode::hub {

struct Tolerance {
  // Whether `answer` leaves the others of any use.
  bool Allows(const Answer& answer) const {
    return answer.HasRows() || (answer.outcome == Outcome::kError ? errors : partial && !answer.required);
  }

  bool stale;           // If no mirror of a historian is live, the freshest may answer.
  bool partial;         // A historian may be left out.
  bool errors = false;  // So may one whose statement has failed.
};

// Returns a list of Answer, in the order of `questions`, and leaves the rows in `store`. At the first answer
// that `tolerance` does not allow, it gives up on the historians that have not answered, and omits them.
// It still waits for those whose open transaction must outlast an error.
// Whether it returns or raises an error, no mirror goes on working. No historian may be asked twice.
List* AskAll(std::span<const Question> questions, Tolerance tolerance, RowStore& store);

}  // namespace pgdiode::hub
