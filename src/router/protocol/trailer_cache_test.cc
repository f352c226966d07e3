#include "router/protocol/trailer_cache.h"

#include <gtest/gtest.h>

#include "document/json.h"

namespace waybill::router {
namespace {

constexpr const char* session =
    "'lsid': {'id': {'$binary': {'base64': 'AAAAAAAAAAAAAAAAAAAAAA==', 'subType': '04'}}}";
constexpr const char* cluster_time =
    "'$clusterTime': {'clusterTime': {'$timestamp': {'t': 9, 'i': 1}}, 'signature': {'keyId': 0}}";

std::vector<std::string> make_commands() {
  const std::vector<std::string> texts = {
      fmt::format(
          "'find': 'a', 'filter': {{'_id': 'x'}}, 'comment': 1, 'limit': 1, 'readConcern': "
          "{{'level': 'majority', 'afterClusterTime': {{'$timestamp': {{'t': 8, 'i': 2}}}}}}, "
          "'$readPreference': {{'mode': 'nearest'}}, {}, {}, '$db': 'd'",
          session, cluster_time),
      fmt::format("'update': 'a', 'ordered': true, 'txnNumber': {{'$numberLong': '5'}}, "
                  "'writeConcern': {{'w': 2, 'wtimeout': 7}}, {}, '$db': 'd', 'maxTimeMS': 20, {}",
                  session, cluster_time),
      fmt::format("'insert': 'a', {}, 'txnNumber': 5, 'autocommit': false, '$db': 'd'", session),
      "'ping': 1, '$db': 'd'"};
  std::vector<std::string> commands;
  commands.reserve(texts.size());
  for (const std::string& text : texts)
    commands.push_back(document::make_document("{" + text + "}"));
  return commands;
}

// Includes the addresses of the views.
std::string describe_request(Request request) {
  const auto locate = [](std::string_view view) {
    return fmt::format("{}+{}", static_cast<const void*>(view.data()), view.size());
  };
  std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {} {} {} {}", locate(request.body.bytes()), locate(request.name),
      locate(request.target.payload()), locate(request.database), locate(request.session_id),
      request.transaction_number.value_or(-1), request.max_time.value_or(0s).count(),
      request.write_timeout.value_or(0s).count(), to_underlying(request.cluster_time),
      to_underlying(request.read.after_time), to_underlying(request.read.preference),
      request.unsatisfiable_write_concern.is_missing());
  for (const document::Field& field : request.arguments.take_unread_fields())
    text += " " + locate(field.get_bytes());
  return text;
}

class TrailerCacheTest : public testing::Test {
 protected:
  // Returns true if the cache has parsed `body`, which the parser must then do alike.
  bool parse_both_ways(std::string_view body) {
    const wire::Message message{.body = body};
    Request expected;
    const bool is_valid = validate_message(message).ok() && parse_request(message, expected).ok();
    Request request;
    if (!cache_.parse_known_request(message, request)) {
      if (is_valid && should_observe_) cache_.observe_request(message, expected);
      return false;
    }
    EXPECT_TRUE(is_valid) << to_hex(body);
    if (is_valid) EXPECT_EQ(describe_request(request), describe_request(expected)) << to_hex(body);
    return true;
  }

  bool parse_json(const std::string& fields) {
    return parse_both_ways(document::make_document("{" + fields + "}"));
  }

  TrailerCache cache_;
  bool should_observe_ = true;
};

TEST_F(TrailerCacheTest, AgreesWithTheParserAfterAnyChangeOfOneByte) {
  for (const std::string& command : make_commands()) EXPECT_FALSE(parse_both_ways(command));
  should_observe_ = false;
  for (const std::string& command : make_commands()) {
    EXPECT_TRUE(parse_both_ways(command));
    // The message's parser has checked the length prefix.
    for (std::size_t offset = 4; offset < command.size(); ++offset) {
      std::string changed = command;
      for (int value = 0; value < 256; ++value) {
        changed[offset] = static_cast<char>(value);
        parse_both_ways(changed);
      }
    }
  }
}

TEST_F(TrailerCacheTest, KnowsATrailerInAnotherSessionAndCommand) {
  parse_json(fmt::format("'find': 'a', {}, 'txnNumber': {{'$numberLong': '1'}}, {}, '$db': 'd'",
                         session, cluster_time));
  EXPECT_TRUE(parse_json(
      "'delete': 'other', 'ordered': false, 'lsid': {'id': {'$binary': {'base64': "
      "'AQIDBAUGBwgJCgsMDQ4PEA==', 'subType': '04'}}}, 'txnNumber': {'$numberLong': '9876543210'}, "
      "'$clusterTime': {'clusterTime': {'$timestamp': {'t': 4000000000, 'i': 77}}, "
      "'signature': {'keyId': 0}}, '$db': 'd'"));
}

TEST_F(TrailerCacheTest, LeavesIrregularCommandsToTheParser) {
  parse_json("'ping': 1, '$db': 'd'");
  should_observe_ = false;
  EXPECT_FALSE(parse_json("'ping': 1, 'maxTimeMS': 5, '$db': 'd'"));
  EXPECT_FALSE(parse_json("'$db': 'd'"));
  should_observe_ = true;
  for (const char* fields : {"'ping': 1, '$db': 'e', 'own': 1", "'ping': 1, '$db': 'f', '$db': 'g'",
                             "'insert': 'a', 'writeConcern': {'w': 3}, '$db': 'h'"}) {
    EXPECT_FALSE(parse_json(fields));
    EXPECT_FALSE(parse_json(fields)) << fields;
  }
}

TEST_F(TrailerCacheTest, ReplacesTrailersThatAreNoLongerUsed) {
  for (int index = 0; index < 100; ++index)
    parse_json(fmt::format("'ping': 1, '$db': 'd{}'", index));
  for (int index = 0; index < 100; ++index) parse_json("'ping': 1, '$db': 'new'");
  EXPECT_TRUE(parse_json("'ping': 1, '$db': 'new'"));
}

}  // namespace
}  // namespace waybill::router
