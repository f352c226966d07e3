#include "storage/store/state_assembler.h"

#include "storage/values/value_file_engine.h"

namespace waybill::storage {

Status StateAssembler::add_entries(const std::vector<KeyValue>& entries,
                                   const AppliedPosition& position, bool enables_value_files) {
  if (!engine_) {
    ASSIGN_OR_RETURN(engine_, directory_->open_assembly_engine());
    chunked_values_.emplace();
  }
  if (enables_value_files) engine_->enable_files();
  const std::string metadata = encode_metadata(position, engine_->has_enabled_files());
  EngineBatch batch{.entries = {{{}, metadata}}};
  for (const KeyValue& entry : entries) batch.entries.push_back({entry.key, entry.value});
  return chunked_values_->write_batch(*engine_, batch, chunk_bytes_);
}

Status StateAssembler::stage_state() {
  CHECK(engine_ != nullptr, "no state has been assembled");
  RETURN_IF_ERROR(engine_->create_checkpoint(directory_->get_staging_path()));
  engine_.reset();
  return directory_->discard_path(directory_->get_assembly_path());
}

Status StateAssembler::remove_files() {
  engine_.reset();
  RETURN_IF_ERROR(directory_->discard_path(directory_->get_assembly_path()));
  return directory_->discard_path(directory_->get_staging_path());
}

}  // namespace waybill::storage
