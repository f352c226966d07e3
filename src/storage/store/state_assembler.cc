#include "storage/store/state_assembler.h"

namespace waybill::storage {

Status StateAssembler::add_entries(const std::vector<KeyValue>& entries,
                                   const AppliedPosition& position) {
  if (!assembly_.engine) {
    ASSIGN_OR_RETURN(assembly_.engine, directory_->open_assembly_engine());
  }
  const std::string metadata = encode_metadata(position);
  EngineBatch batch{.entries = {{{}, metadata}}};
  for (const KeyValue& entry : entries) batch.entries.push_back({entry.key, entry.value});
  return assembly_.chunked_values->write_batch(*assembly_.engine, batch, chunk_bytes_);
}

Status StateAssembler::stage_state() {
  CHECK(assembly_.engine != nullptr, "no state has been assembled");
  RETURN_IF_ERROR(assembly_.engine->create_checkpoint(directory_->get_staging_path()));
  assembly_ = {};
  return directory_->discard_path(directory_->get_assembly_path());
}

Status StateAssembler::remove_files() {
  assembly_ = {};
  RETURN_IF_ERROR(directory_->discard_path(directory_->get_assembly_path()));
  return directory_->discard_path(directory_->get_staging_path());
}

}  // namespace waybill::storage
