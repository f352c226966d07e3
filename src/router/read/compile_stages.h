#pragma once

#include <string>
#include <string_view>

#include "query/spill/stage_resources.h"
#include "router/context.h"
#include "router/evaluation.h"
#include "router/read/spill_directory.h"

namespace waybill::router {

// The part of a query::QueryContext that outlives a command.
struct StageEnvironment {
  std::string let_variables;
  document::Collation collation;
};

// Returns `compile(stages, query context)` in `environment`, in the background if it is slow.
template <typename Compiled>
Task<Result<Compiled>> compile_stages(Context& context, StageEnvironment environment,
                                      std::string_view stages, auto compile,
                                      std::size_t captured_bytes = 0) {
  const std::size_t byte_count = stages.size() + environment.let_variables.size() + captured_bytes;
  return run_query_step(
      context.services.runtime, byte_count,
      [compile, owned_stages = std::string(stages), owned_environment = std::move(environment),
       base_context = context.make_query_context()]() -> Result<Compiled> {
        query::QueryContext query_context = base_context;
        query_context.let_variables = DocumentView(owned_environment.let_variables);
        query_context.collation = owned_environment.collation;
        return compile(DocumentView(owned_stages), query_context);
      });
}

inline query::StageResources get_stage_resources(const Context& context, bool allows_disk_use) {
  Services& services = context.services;
  const Options& options = services.options;
  if (!allows_disk_use) return {options.query_memory_bytes};
  if (!services.spill_directory) {
    services.spill_directory = std::make_shared<SpillDirectory>(
        services.runtime.get_file_system(), options.spill_directory, options.max_spill_bytes,
        services.runtime.generate_random());
  }
  return {options.query_memory_bytes, services.spill_directory};
}

}  // namespace waybill::router
