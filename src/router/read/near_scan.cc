#include "router/read/near_scan.h"

#include <cmath>
#include <set>

#include "messages/collection_metadata.h"
#include "query/geo/proximity.h"
#include "router/dispatch/config_calls.h"
#include "router/evaluation.h"
#include "router/read/shard_scan.h"

namespace waybill::router {
namespace {

// About 200 m.
constexpr double first_radius_degrees = 0.002;
constexpr double last_radius_degrees = 180;
constexpr double max_growth_factor = 8;

class NearScan final : public DocumentSource {
 public:
  NearScan(QueryPlan plan, const query::geo::Proximity& proximity)
      : plan_(std::move(plan)),
        filter_(plan_.scan.filter()),
        min_distance_(proximity.min_distance),
        max_distance_(
            std::min(proximity.max_distance, last_radius_degrees * proximity.get_degree_length())),
        width_(first_radius_degrees * proximity.get_degree_length()) {}

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override {
    if (!scan_) {
      is_final_ = min_distance_ + width_ >= max_distance_;
      plan_.scan.set_filter(is_final_ ? filter_
                                      : query::geo::limit_near_distance(DocumentView(filter_),
                                                                        min_distance_ + width_));
      scan_ = co_await open_shard_scan(context, plan_);
    }
    if (is_final_) co_return co_await scan_->fetch_documents(context, requested_count, output);
    const std::size_t old_count = documents_.size();
    CO_RETURN_IF_ERROR(co_await scan_->fetch_documents(context, plan_.scan.limit(), documents_));
    for (const std::string& document : std::span(documents_).subspan(old_count))
      document_bytes_ += document.size();
    if (documents_.size() == plan_.scan.limit()) {
      is_final_ = true;
      append_documents(std::exchange(documents_, {}), output);
      document_bytes_ = 0;
    } else if (document_bytes_ > context.services.options.query_memory_bytes / 2) {
      restart_scan(max_distance_);
    } else if (scan_->is_exhausted()) {
      // At an even density, this gives twice the missing documents.
      const double ratio =
          static_cast<double>(plan_.scan.limit()) / (static_cast<double>(documents_.size()) + 0.01);
      restart_scan(width_ * std::clamp(std::sqrt(2 * ratio), 2.0, max_growth_factor));
    }
    co_return context.query_memory.raise_charge(get_buffered_bytes());
  }

  Status check_document(std::string_view document) const override {
    return scan_->check_document(document);
  }
  bool is_exhausted() const override { return is_final_ && scan_ && scan_->is_exhausted(); }
  std::size_t get_buffered_bytes() const override {
    return 2 * filter_.size() + document_bytes_ + (scan_ ? scan_->get_buffered_bytes() : 0);
  }

 private:
  void restart_scan(double width) {
    width_ = width;
    scan_.reset();
    documents_.clear();
    document_bytes_ = 0;
  }

  QueryPlan plan_;
  const std::string filter_;
  double min_distance_;
  // From here on, the scan has only the query's own limit.
  double max_distance_;
  // Of the ring beyond min_distance_ that scan_ reads.
  double width_;
  std::unique_ptr<ShardScan> scan_;
  // The results of scan_ are those of the query.
  bool is_final_ = false;
  std::vector<std::string> documents_;
  std::size_t document_bytes_ = 0;
};

}  // namespace

std::unique_ptr<DocumentSource> make_near_scan(const QueryPlan& plan) {
  const messages::ScanRequest& scan = plan.scan;
  const ValueView order = DocumentView(scan.sort()).get_first_field().value;
  if (scan.limit() == 0 || !query::geo::has_near_operator(order) ||
      scan.filter().size() > max_inline_bytes ||
      scan.sort() != query::geo::make_near_sort(DocumentView(scan.filter()))) {
    return nullptr;
  }
  const Result<query::geo::Proximity> proximity = query::geo::Proximity::parse(order.as_document());
  return proximity.ok() ? std::make_unique<NearScan>(plan, *proximity) : nullptr;
}

Task<Result<std::string>> find_near_path(Context& context, std::string collection_name) {
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, "", collection_name));
  if (catalog.collections().empty()) co_return make_namespace_not_found_error(collection_name);
  CO_ASSIGN_OR_RETURN(const auto indexes,
                      messages::parse_indexes(catalog.collections(0).metadata()));
  std::set<std::string> planar_paths;
  std::set<std::string> spherical_paths;
  for (const query::IndexSpecification& index : indexes) {
    for (const query::IndexField& field : index.fields) {
      if (!field.is_geospatial() || index.is_hidden) continue;
      const bool is_planar = field.derivation == query::IndexField::Derivation::planar_cells;
      (is_planar ? planar_paths : spherical_paths).insert(field.path);
    }
  }
  const std::set<std::string>& paths = planar_paths.empty() ? spherical_paths : planar_paths;
  if (paths.size() == 1) co_return *paths.begin();
  co_return make_error(ErrorCode::index_not_found,
                       "$geoNear without 'key' requires one field with a 2d index, or else with a "
                       "2dsphere index, but {} has {}",
                       collection_name, paths.size());
}

}  // namespace waybill::router
