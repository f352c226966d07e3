#include "router/catalog/collection_options.h"

#include "query/validation/collection_options.h"
#include "router/evaluation.h"

namespace waybill::router {

std::string read_collection_options(Arguments& arguments) {
  document::Builder options;
  options.append_value("validator", arguments.get_typed_value("validator", BsonType::document));
  const auto read_choice = [&](std::string_view name,
                               std::initializer_list<std::string_view> choices) {
    if (!arguments.get_value(name).is_nullish())
      options.append_string(name, arguments.get_choice(name, choices));
  };
  read_choice("validationLevel", {"strict", "moderate", "off"});
  read_choice("validationAction", {"error", "warn"});
  return options.finish();
}

Task<Status> check_collection_options(Context& context, std::string options) {
  const std::size_t byte_count = options.size();
  return run_query_step(context.services.runtime, byte_count,
                        [bytes = std::move(options)]() -> Status {
                          RETURN_IF_ERROR(query::Validator::compile(DocumentView(bytes)));
                          return {};
                        });
}

}  // namespace waybill::router
