// Recovers a log from segments that the input describes and then damages, and reads it back.
// Random bytes never pass a checksum, so the input chooses the fields of sealed records instead.

#include <algorithm>

#include "replication/log/recovery.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::replication {
namespace {

constexpr const char* directory = "/log";

class Input {
 public:
  explicit Input(std::string_view bytes) : bytes_(bytes) {}

  bool is_empty() const { return bytes_.empty(); }
  std::string_view take_bytes(std::size_t size) {
    const std::string_view taken = bytes_.substr(0, size);
    bytes_.remove_prefix(taken.size());
    return taken;
  }
  std::uint64_t take_byte() { return is_empty() ? 0 : static_cast<std::uint8_t>(take_bytes(1)[0]); }

 private:
  std::string_view bytes_;
};

void write_segment(FileSystem& file_system, Input& input) {
  // Subtracting one also yields the highest index.
  const SegmentHeader header{input.take_byte(),
                             {input.take_byte() - 1, Term{input.take_byte() % 4}}};
  std::string bytes = encode_segment_header(header);
  Entry entry{{header.previous.index, header.previous.term}};
  for (std::uint64_t action = input.take_byte(); action != 0; action = input.take_byte()) {
    if (action % 8 == 1) {
      bytes.resize(align_to_block(bytes.size()));
    } else if (action % 8 == 2) {
      bytes.append(input.take_bytes(action / 2));
    } else if (action % 8 == 3) {
      bytes[input.take_byte() * action % bytes.size()] ^= static_cast<char>(action);
    } else {
      entry.position.index += action % 8 == 4 ? input.take_byte() % 3 : 1;
      if (action % 8 == 5) entry.position.term = Term{input.take_byte() % 4};
      entry.kind = static_cast<EntryKind>(action / 8 % 5);
      const std::string payload(input.take_byte() * (action % 8 == 6 ? 300 : 1), 'x');
      entry.payload = payload;
      append_record(bytes, entry, header.salt);
    }
  }
  bytes.resize(bytes.size() - std::min<std::size_t>(bytes.size(), input.take_byte()));
  CHECK(replace_file(file_system, Segment(header).get_path(directory), bytes).ok());
}

void check_entries(FileSystem& file_system, const RecoveredLog& log) {
  LogIndex index = log.term_index.get_base_index() + 1;
  for (const Segment& segment : log.segments) {
    CHECK(segment.get_first_index() == index);
    for (; index <= segment.last_index; ++index) {
      const auto entries =
          read_slice(file_system, segment.get_slice(directory, index, 1), index, index, 1);
      CHECK(log.term_index.contains(to_entry_id(entries->front()->position)));
    }
  }
  CHECK(index == log.term_index.get_last_id().index + 1);
}

void run_input(std::string_view bytes) {
  // The raw bytes also stand for a pull reply and for a vote file.
  RecordReader reader(bytes, 0, network_salt, 1);
  while (reader.read_record()) CHECK(reader.get_end_offset() <= bytes.size());
  std::ignore = unseal_bytes(bytes);

  simulated_runtime::World world;
  simulated_runtime::SimulatedRuntime runtime(world, "host");
  FileSystem& file_system = runtime.get_file_system();
  CHECK(file_system.create_directories(directory).ok());
  Input input(bytes);
  const LogPosition anchor{input.take_byte(), Term{input.take_byte() % 4}};
  for (int count = 0; count < 6 && !input.is_empty(); ++count) write_segment(file_system, input);

  const RecoveredLog log = *recover_log(file_system, directory, anchor, Options());
  CHECK(log.term_index.contains(to_entry_id(anchor)));
  check_entries(file_system, log);
  CHECK(recover_log(file_system, directory, anchor, Options())->last_position == log.last_position);
}

}  // namespace
}  // namespace waybill::replication

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  waybill::replication::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
