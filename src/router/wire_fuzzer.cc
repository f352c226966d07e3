// Sends arbitrary bytes to a router: as they are, as the encoded fields of a command, decoded
// into a well-formed command, and as changes to a valid command. Checks that the router still
// answers afterwards.

#include <absl/strings/str_split.h>

#include "document/builder.h"
#include "document/testing/input_decoder.h"
#include "router/commands/command_table.h"
#include "router/context.h"
#include "router/testing/scripted_cluster.h"
#include "runtime/buffered_stream.h"

namespace waybill::router {
namespace {

constexpr const char* common_words = "_id a q u filter documents updates deletes limit pipeline";
constexpr const char* other_words =
    "lsid id txnNumber $clusterTime clusterTime $readPreference mode secondary nearest "
    "primaryPreferred tags maxStalenessSeconds readConcern level linearizable afterClusterTime "
    "writeConcern w majority maxTimeMS apiVersion projection sort skip hint batchSize singleBatch "
    "let collation locale simple cursor explain verbosity queryPlanner query update remove new "
    "fields upsert multi ordered arrayFilters key collection cursors indexes index name unique * "
    "scale nameOnly middle middles find count aggregate bounds min max to toShard shard1 hashed "
    "numInitialChunks mechanism SCRAM-SHA-256 payload pwd roles role db read client application "
    "topologyVersion processId maxAwaitTimeMS parcels test.parcels $set $inc $in $gt $or $match "
    "$group $sort $limit $collStats storageStats $shardedDataDistribution";

// Commands with required arguments, which random fields rarely supply.
constexpr auto valid_commands = std::to_array<std::string_view>({
    "{'update': 'a', 'updates': [{'q': {'_id': 1}, 'u': {'$set': {'a': 1}}, 'upsert': true}, {'q': "
    "{'a': 1}, 'u': {'a': 2}}, {'q': {}, 'u': [{'$set': {'a': 1}}], 'multi': true}], '$db': "
    "'test'}",
    "{'delete': 'a', 'deletes': [{'q': {'_id': 200}, 'limit': 1}, {'q': {}, 'limit': 0}], "
    "'ordered': false, '$db': 'test'}",
    "{'findAndModify': 'a', 'query': {'a': 1}, 'sort': {'a': 1}, 'update': {'$inc': {'a': 1}}, "
    "'$db': 'test'}",
    "{'find': 'a', 'filter': {'_id': {'$in': [1, 200]}}, 'sort': {'a': 1}, 'batchSize': 1, "
    "'$readPreference': {'mode': 'secondary'}, 'readConcern': {'level': 'local'}, '$db': 'test'}",
    "{'aggregate': 'a', 'pipeline': [{'$match': {}}, {'$group': {'_id': '$a'}}, {'$sort': {'a': "
    "1}}], 'cursor': {'batchSize': 1}, '$db': 'test'}",
    "{'explain': {'find': 'a', 'filter': {'a': 1}}, 'verbosity': 'queryPlanner', '$db': 'test'}",
    "{'createIndexes': 'a', 'indexes': [{'key': {'a': 1}, 'name': 'a', 'unique': true}], '$db': "
    "'test'}",
    "{'find': 'chunks', 'filter': {}, 'projection': {'min': 1}, '$db': 'config'}",
    "{'shardCollection': 'test.a', 'key': {'a': 'hashed'}, 'numInitialChunks': 2, '$db': 'admin'}",
    "{'split': 'test.a', 'middle': {'_id': 5}, '$db': 'admin'}",
    "{'mergeChunks': 'test.a', 'bounds': [{'_id': 1}, {'_id': 100}], '$db': 'admin'}",
    "{'moveRange': 'test.a', 'min': {'_id': 100}, 'toShard': 'shard1', '$db': 'admin'}",
    "{'createUser': 'a', 'pwd': 'a', 'roles': [{'role': 'read', 'db': 'test'}], '$db': 'admin'}",
});

const document::testing::Vocabulary& get_vocabulary() {
  static const document::testing::Vocabulary vocabulary{absl::StrSplit(common_words, ' '),
                                                        absl::StrSplit(other_words, ' ')};
  return vocabulary;
}

// `selector` chooses the command, and `elements` are the encoded fields that follow its name.
std::string make_command_frame(std::uint8_t selector, std::string_view elements,
                               ValueView target = {}) {
  const Command& command = get_commands()[selector % get_commands().size()];
  const bool is_admin = command.has_trait(CommandTrait::admin_only);
  std::string header;
  wire::begin_message(header, 1, 0);
  document::Builder body(std::move(header));
  if (target.is_missing()) {
    body.append_string(command.name, is_admin ? "test.parcels" : "parcels");
  } else {
    body.append_value(command.name, target);
  }
  std::string frame = body.append_string("$db", is_admin ? "admin" : "test")
                          .append_element_bytes(elements)
                          .finish();
  wire::finish_frame(frame, 0);
  return frame;
}

std::string decode_command_frame(std::string_view input) {
  document::testing::InputDecoder decoder(input, get_vocabulary());
  const std::uint8_t selector = decoder.consume_byte();
  const std::string fields = decoder.consume_container(BsonType::document);
  const std::string targets = decoder.consume_container(BsonType::array);
  return make_command_frame(selector, DocumentView(fields).get_element_bytes(),
                            DocumentView(targets).get_first_field().value);
}

std::string mutate_command_frame(std::string_view input) {
  document::testing::InputDecoder decoder(input, get_vocabulary());
  const std::string command =
      document::make_document(valid_commands[decoder.consume_byte() % valid_commands.size()]);
  std::string frame;
  wire::begin_message(frame, 1, 0);
  frame += decoder.mutate_container(DocumentView(command), BsonType::document);
  wire::finish_frame(frame, 0);
  return frame;
}

void run_case(std::string_view input) {
  if (input.empty()) return;
  testing::ScriptedCluster cluster({.request_timeout = 20ms});
  Network& network = cluster.runtime.get_network();
  std::deque<BufferedStream> streams;
  for (const std::string& bytes :
       {std::string(input), make_command_frame(input.front(), input.substr(1)),
        decode_command_frame(input), mutate_command_frame(input)}) {
    streams.emplace_back(cluster.runtime, network.connect(cluster.router_address, Channel::client))
        .write(bytes);
  }
  cluster.world.run_for(50ms);
  const std::string reply = cluster.run_command("{'ping': 1}");
  CHECK(document::DocumentView(reply).get("ok").is_truthy());
}

}  // namespace
}  // namespace waybill::router

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  waybill::router::run_case({data, size});
  return 0;
}
