// Many change streams through one router.

#include <fmt/printf.h>

#include "messages/change_reader.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

using document::DocumentView;
using testing::ElementsAre;
using testing::IsEmpty;

class ChangeFeedScenario : public Scenario {
 protected:
  struct Consumer {
    Client& client;
    // Empty for a stream of the database.
    std::string collection;
    std::int64_t cursor_id = 0;
    bool is_paused = false;
    // Each is "<operationType> <collection>".
    std::vector<std::string> events;
  };

  ChangeFeedScenario()
      : Scenario([](node::Settings& settings) { settings.router.change_feed_bytes = kibibyte; }) {}

  void TearDown() override {
    consumer_tasks_.cancel_all();
    // The recovery check expects only the fixture's documents.
    run_command("depot", "{'dropDatabase': 1}");
    Scenario::TearDown();
  }

  Consumer& start_consumer(const std::string& name) {
    Consumer& consumer = consumers_.emplace_back(Consumer{connect_client(1), name});
    const std::string command =
        fmt::sprintf("{'aggregate': %s, 'cursor': {}, 'pipeline': [{'$changeStream': {}}]}",
                     name.empty() ? "1" : "'" + name + "'");
    accept_batch(consumer, run_task(consumer.client.administration.run_command("depot", command)));
    consumer_tasks_.spawn(follow_changes(consumer));
    return consumer;
  }

  void run_command(const std::string& database, const std::string& command) {
    ASSERT_TRUE(run_task(connect_client(0).administration.run_command(database, command)).is_ok);
  }

  void insert_document(const std::string& name) {
    run_command("depot", fmt::sprintf("{'insert': '%s', 'documents': [{}]}", name));
  }

 private:
  static void accept_batch(Consumer& consumer, const CommandResult& result) {
    consumer.cursor_id = 0;
    ASSERT_TRUE(result.is_ok) << result.error_code;
    const DocumentView cursor = result.get_reply().get("cursor").as_document();
    consumer.cursor_id = cursor.get("id").as_int64();
    for (const auto& [index, value] : cursor.get_first_field().value.as_document()) {
      const DocumentView event = value.as_document();
      std::string& text = consumer.events.emplace_back(event.get("operationType").as_string());
      if (const auto name = event.get_path("ns.coll"); name.is_string())
        text += fmt::format(" {}", name.as_string());
    }
  }

  Task<> follow_changes(Consumer& consumer) {
    while (consumer.cursor_id != 0) {
      while (consumer.is_paused) co_await sleep_for(cluster_.get_client_runtime(), 10ms);
      const std::string command =
          fmt::sprintf("{'getMore': {'$numberLong': '%d'}, 'collection': '%s'}", consumer.cursor_id,
                       consumer.collection.empty() ? "$cmd.aggregate" : consumer.collection);
      const CommandResult result =
          co_await consumer.client.administration.run_command("depot", command);
      accept_batch(consumer, result);
    }
  }

  std::deque<Consumer> consumers_;
  TaskGroup consumer_tasks_{cluster_.get_client_runtime()};
};

TEST_F(ChangeFeedScenario, IdleStreamsShareOneRequestPerSecondAndSource) {
  insert_document("idle7");
  std::vector<Consumer*> consumers;
  consumers.reserve(20);
  for (int index = 0; index < 20; ++index)
    consumers.push_back(&start_consumer(fmt::format("idle{}", index)));
  world_.run_for(2s);
  const MessageRule& requests =
      intercept_requests(messages::read_changes_method.id, MessageAction::observe, "", "shard0");
  for (int count = 0; count < 50; ++count) {
    save_event(0, resident_key);
    world_.run_for(100ms);
  }
  EXPECT_LE(requests.get_matches().size(), 7);
  EXPECT_GT(world_.get_probe_count("change_tail_skipped_entries"), 0);

  for (std::size_t count = 1; count <= 3; ++count) {
    world_.run_for(300ms);
    insert_document("idle7");
    world_.run_for(100ms);
    EXPECT_EQ(consumers[7]->events.size(), count);
  }
  EXPECT_THAT(consumers[8]->events, IsEmpty());
}

TEST_F(ChangeFeedScenario, EachStreamGetsTheEventsOfItsScope) {
  const Consumer& source = start_consumer("source");
  const Consumer& target = start_consumer("target");
  const Consumer& other = start_consumer("other");
  world_.run_for(1s);
  insert_document("source");
  const Consumer& database = start_consumer("");
  insert_document("unwatched");
  world_.run_for(1s);
  insert_document("other");
  run_command("admin", "{'renameCollection': 'depot.source', 'to': 'depot.target'}");
  run_command("depot", "{'drop': 'unwatched'}");
  run_command("depot", "{'drop': 'target'}");
  run_command("depot", "{'dropDatabase': 1}");
  world_.run_for(1s);
  EXPECT_THAT(source.events, ElementsAre("insert source", "rename source", "invalidate"));
  EXPECT_THAT(target.events, ElementsAre("rename source", "invalidate"));
  EXPECT_THAT(other.events, ElementsAre("insert other", "drop other", "invalidate"));
  EXPECT_THAT(database.events,
              ElementsAre("insert unwatched", "insert other", "rename source", "drop unwatched",
                          "drop target", "drop other", "dropDatabase", "invalidate"));
  EXPECT_GE(world_.get_probe_count("stream_joined_feed"), 4);
}

TEST_F(ChangeFeedScenario, StreamThatFallsBehindTheFeedMissesNothing) {
  Consumer& slow = start_consumer("scans");
  const Consumer& prompt = start_consumer("scans");
  world_.run_for(1s);
  slow.is_paused = true;
  for (int count = 0; count < 30; ++count) {
    insert_document("scans");
    world_.run_for(60ms);
  }
  world_.run_for(100ms);
  EXPECT_EQ(prompt.events.size(), 30);
  EXPECT_EQ(world_.get_probe_count("stream_left_feed"), 0);
  slow.is_paused = false;
  world_.run_for(1s);
  insert_document("scans");
  world_.run_for(100ms);
  EXPECT_EQ(slow.events.size(), 31);
  EXPECT_EQ(world_.get_probe_count("stream_left_feed"), 1);
  EXPECT_EQ(world_.get_probe_count("stream_joined_feed"), 3);
}

}  // namespace
}  // namespace waybill::simulation
