#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "document/bson.h"

namespace waybill::router {

struct Context;

// What the fail point does to one command.
struct InjectedFault {
  Duration delay{};
  bool closes_connection = false;
  // The command fails with this code without running.
  std::optional<ErrorCode> error_code;
  // BSON. The command runs, and its reply gets this field.
  std::string write_concern_error;
  // A BSON array that replaces the labels that the router would add.
  std::optional<std::string> error_labels;
  // The error is labelled as if the command itself had failed.
  bool has_ordinary_labels = false;
};

// MongoDB's fail points failCommand and failGetMoreAfterCursorCheckout, which the driver
// specification tests use. One of them is active at a time.
class FailPoint {
 public:
  // Takes the fields of configureFailPoint.
  Status configure(std::string_view name, document::ValueView mode, document::DocumentView data);

  bool is_enabled() const { return remaining_count_ > 0; }
  // Returns the fault for this command, if it matches, and counts the activation.
  std::optional<InjectedFault> select_fault(const Context& context, std::string_view command_name);

 private:
  std::int64_t remaining_count_ = 0;
  std::int64_t skip_count_ = 0;
  std::vector<std::string> command_names_;
  std::string application_name_;
  std::string collection_name_;
  InjectedFault fault_;
};

}  // namespace waybill::router
