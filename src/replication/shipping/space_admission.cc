#include "replication/shipping/space_admission.h"

#include <algorithm>

namespace waybill::replication {

void SpaceAdmission::observe_progress() {
  if (!is_exhausted()) {
    exhaustion_time_.reset();
  } else if (!exhaustion_time_) {
    WAYBILL_PROBE(context_.runtime, "quorum_lacked_disk_space");
    exhaustion_time_ = context_.runtime.get_monotonic_time();
  }
}

Duration SpaceAdmission::get_exhausted_duration() const {
  if (!exhaustion_time_ || !is_exhausted()) return {};
  return context_.runtime.get_monotonic_time() - *exhaustion_time_;
}

bool SpaceAdmission::has_limited_voter() const {
  const auto is_limited = [this](const FollowerProgress& follower) {
    return follower.log_limit_bytes && follower.is_voter && core_.is_available(follower);
  };
  return context_.store.get_ballast()->find_log_limit() ||
         std::ranges::any_of(core_.find_primary_role()->followers, is_limited);
}

Status SpaceAdmission::check_free_space(storage::SpaceShortage shortage) const {
  Status status = check_shortages(shortage);
  if (status.ok()) return status;
  // Deletes then free nothing, so the advice of `status` would be wrong.
  const Error* error = context_.store.find_space_error();
  if (error == nullptr || shortage < storage::SpaceShortage::updates) return status;
  return make_error(error->code, "{} has no disk space left: {}", context_.name, error->message);
}

Status SpaceAdmission::check_shortages(storage::SpaceShortage shortage) const {
  RETURN_IF_ERROR(context_.store.check_free_space(shortage));
  // Only the log's limit shows an exceeded quota, or the full disk of a member of release 0.3.0.
  const bool needs_unlimited_log = shortage == storage::SpaceShortage::inserts;
  const auto lacks_space = [&](const FollowerProgress& follower) {
    return (follower.space_shortage >= to_underlying(shortage) ||
            (needs_unlimited_log && follower.log_limit_bytes)) &&
           follower.is_voter && core_.is_available(follower);
  };
  if (std::ranges::none_of(core_.find_primary_role()->followers, lacks_space)) return {};
  const auto has_space = [&](const std::string& name) {
    const FollowerProgress* follower = core_.find_progress(name);
    if (follower != nullptr) return core_.is_available(*follower) && !lacks_space(*follower);
    return !needs_unlimited_log || !context_.store.get_ballast()->find_log_limit();
  };
  if (is_quorum(core_.get_members(), has_space)) return {};
  return make_error(ErrorCode::out_of_disk_space,
                    "no majority of replica set {} has its reserve of disk space; delete, drop or "
                    "move data, or enlarge the disks",
                    core_.get_members().name());
}

bool SpaceAdmission::has_quorum(LogIndex index) const {
  if (!has_limited_voter()) return true;
  const std::optional<std::uint64_t> own_limit = context_.store.get_ballast()->find_log_limit();
  const EntryCache& cache = log_.get_cache();
  const auto has_space = [&](std::optional<std::uint64_t> limit_bytes, LogIndex durable_index) {
    if (!limit_bytes) return true;
    if (durable_index >= index) return *limit_bytes > 0;
    // Such a member lacks more than any limit, or needs a rebuild.
    if (durable_index + 1 < cache.get_first_index()) return false;
    return cache.get_bytes_after(durable_index) - cache.get_bytes_after(index) < *limit_bytes;
  };
  return is_quorum(core_.get_members(), [&](const std::string& name) {
    const FollowerProgress* follower = core_.find_progress(name);
    if (follower == nullptr) return has_space(own_limit, log_.get_durable_index());
    return core_.is_available(*follower) &&
           has_space(follower->log_limit_bytes, follower->durable_index);
  });
}

}  // namespace waybill::replication
