// The BSON work of the main job and of scans, on a shipment of about 2 KB.

#include <benchmark/benchmark.h>

#include "document/builder.h"
#include "document/validation.h"
#include "query/key_selection.h"
#include "query/matcher.h"
#include "query/pipeline.h"
#include "query/projection.h"
#include "query/test_support.h"
#include "query/update.h"

namespace waybill::query {
namespace {

std::string make_shipment() {
  document::Builder shipment;
  shipment.append_fields(
      Json("{'_id': 'RV0000123456', 'customer': 'customer-17', 'depot': 'GDN', "
           "'weight': 2.5, 'state': 'booked', 'scan_count': 16, 'recipient': "
           "{'name': 'Ines Kowalska', 'street': '17 Harbour Street'}}"));
  shipment.begin_array("events");
  for (int sequence = 0; sequence < 16; ++sequence) {
    shipment.begin_document("").append_int32("sequence", sequence).append_date("at", sequence);
    shipment.append_string("hub", "HUB-123").append_string("scanner", "scanner-0042");
    shipment.append_string("note", "arrived at sorting facility").end_nested();
  }
  return shipment.end_nested().finish();
}

void compile_and_apply_update(benchmark::State& state) {
  const std::string shipment = make_shipment();
  const Json filter("{'_id': 'RV0000123456'}");
  const Json update(
      "{'$inc': {'scan_count': 1}, '$set': {'state': 'in transit'}, '$push': {'events': {'$each': "
      "[{'sequence': 17, 'hub': 'HUB-7', 'note': 'departed'}], '$slice': -16}}}");
  const document::ShardKeyPattern pattern;
  for ([[maybe_unused]] auto iteration : state) {
    UpdateApplication application;
    benchmark::DoNotOptimize(
        *Update::compile({filter, update})->apply(DocumentView(shipment), pattern, application));
  }
}
BENCHMARK(compile_and_apply_update);

void compile_and_apply_projection(benchmark::State& state) {
  const std::string shipment = make_shipment();
  const Json projection("{'state': 1, 'scan_count': 1, 'events': {'$slice': -1}}");
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(*Projection::compile(projection)->apply(DocumentView(shipment)));
  }
}
BENCHMARK(compile_and_apply_projection);

void select_key_of_filter(benchmark::State& state) {
  const Json filter("{'_id': 'RV0000123456'}");
  const document::ShardKeyPattern pattern;
  for ([[maybe_unused]] auto iteration : state)
    benchmark::DoNotOptimize(select_point_key(filter, pattern));
}
BENCHMARK(select_key_of_filter);

void validate_shipment(benchmark::State& state) {
  const std::string shipment = make_shipment();
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(document::validate_document(shipment).ok() &&
                             document::validate_for_insert(DocumentView(shipment)).ok());
  }
}
BENCHMARK(validate_shipment);

void match_shipment(benchmark::State& state) {
  const std::string shipment = make_shipment();
  const Matcher matcher = Matcher::compile(Json("{'weight': {'$lt': 5}}")).value();
  for ([[maybe_unused]] auto iteration : state)
    benchmark::DoNotOptimize(*matcher.matches(DocumentView(shipment)));
}
BENCHMARK(match_shipment);

void group_shipment(benchmark::State& state) {
  const std::string shipment = make_shipment();
  Pipeline pipeline =
      Pipeline::compile(
          Json("[{'$group': {'_id': '$depot', 'n': {'$sum': 1}, 'mean': {'$avg': '$weight'}}}]"))
          .value();
  std::vector<std::string> output;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(pipeline.push(DocumentView(shipment), output).ok());
  }
}
BENCHMARK(group_shipment);

}  // namespace
}  // namespace waybill::query
