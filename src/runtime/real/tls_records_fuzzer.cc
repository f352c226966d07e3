// Runs TlsRecords against a peer whose records, their division and the writes the input chooses.
// Random bytes are never authentic, so the peer seals them.

#include <bit>

#include "runtime/real/testing/tls_record_peer.h"

namespace waybill::testing {
namespace {

constexpr std::uint64_t max_records_per_key = 6;
// The records of one write, and a key update or an alert.
constexpr std::uint64_t max_excess_record_count = 4;
constexpr std::size_t max_content_bytes = 16 * kibibyte;
// Few enough that regular records stay below the limit on those without data.
constexpr int max_empty_record_count = 16;
constexpr int max_step_count = 64;

class Scenario {
 public:
  explicit Scenario(std::string_view input)
      : input_(input), is_client_(choose_size(1) == 1), peer_(is_client_, max_records_per_key) {}

  void run_steps() {
    const std::array steps{&Scenario::add_data,       &Scenario::add_messages,
                           &Scenario::add_any_record, &Scenario::damage_byte,
                           &Scenario::deliver_bytes,  &Scenario::write_data,
                           &Scenario::receive_records};
    for (int count = 0; count < max_step_count && !input_.empty(); ++count)
      (this->*steps[choose_size(steps.size() - 1)])();
  }

  void check_outcome() {
    peer_.deliver_bytes();
    const std::string& delivered = peer_.delivered_data;
    CHECK(sealed_data_.starts_with(delivered) && delivered.size() >= certain_bytes_ &&
          delivered.size() <= possible_bytes_);
    CHECK(!is_regular_ || peer_.error.empty(), "{}", peer_.error);
    receive_records();
    CHECK(peer_.received_data.size() >= accepted_bytes_ &&
          written_data_.starts_with(peer_.received_data));
    CHECK(peer_.max_record_count <= max_records_per_key + max_excess_record_count);
  }

 private:
  std::string_view take_bytes(std::size_t byte_count) {
    const std::string_view bytes = input_.substr(0, byte_count);
    input_.remove_prefix(bytes.size());
    return bytes;
  }

  std::size_t choose_size(std::size_t max_size) {
    std::size_t value = 0;
    for (const char byte : take_bytes((std::bit_width(max_size) + 7) / 8))
      value = value * 256 + static_cast<unsigned char>(byte);
    return value % (max_size + 1);
  }

  // Differs at each offset of the stream.
  static std::string make_data(std::size_t offset, std::size_t size) {
    std::string data(size, '\0');
    for (char& byte : data) byte = static_cast<char>(offset++ % 251);
    return data;
  }

  void add_record(char type, const std::string& content, std::size_t padding_bytes) {
    peer_.add_record(type, content, padding_bytes);
    const bool has_data = type == data_type && !content.empty();
    empty_record_count_ = has_data ? 0 : empty_record_count_ + 1;
    is_regular_ &= empty_record_count_ < max_empty_record_count;
    if (has_data) sealed_data_ += content;
    if (is_regular_) certain_bytes_ = sealed_data_.size();
  }

  void add_data() {
    const std::size_t size = choose_size(max_content_bytes);
    add_record(data_type, make_data(sealed_data_.size(), size),
               choose_size(max_content_bytes - size));
  }

  // A ticket if that is allowed, and a key update, in fragments.
  void add_messages() {
    std::string messages = is_client_ ? std::string("\x04\0\0\x03xyz", 7) : "";
    messages += choose_size(1) == 0 ? key_update : key_update_request;
    while (!messages.empty()) {
      const std::size_t size = messages.size() - choose_size(messages.size() - 1);
      add_record(handshake_type, messages.substr(0, size), choose_size(3));
      messages.erase(0, size);
    }
    peer_.sender.update_key();
  }

  void add_any_record() {
    is_regular_ = false;
    const char type = static_cast<char>(1 + choose_size(30));
    const std::string content(take_bytes(choose_size(20)));
    add_record(type, content, choose_size(2 * max_content_bytes));
  }

  // The damage may be to the first unsent record, and must end the data by the last one.
  void damage_byte() {
    if (peer_.unsent_bytes.empty() || possible_bytes_ != SIZE_MAX) return;
    peer_.unsent_bytes[choose_size(peer_.unsent_bytes.size() - 1)] ^=
        static_cast<char>(1 + choose_size(254));
    is_regular_ = false;
    certain_bytes_ = std::min(certain_bytes_, peer_.delivered_data.size());
    possible_bytes_ = sealed_data_.size();
  }

  void deliver_bytes() { peer_.deliver_bytes(choose_size(100'000), 16 + choose_size(100'000)); }

  void write_data() {
    written_data_ += make_data(written_data_.size(), 1 + choose_size(70'000));
    const Result<std::size_t> count =
        peer_.get_records().write_some(std::string_view(written_data_).substr(accepted_bytes_));
    CHECK(count.ok() || !is_regular_);
    if (count.ok()) accepted_bytes_ += *count;
  }

  void receive_records() { peer_.receive_records(); }

  std::string_view input_;
  bool is_client_;
  TlsRecordPeer peer_;
  // Every record so far is allowed and intact.
  bool is_regular_ = true;
  int empty_record_count_ = 0;
  std::string sealed_data_;
  // The least and the most of sealed_data_ that must be delivered.
  std::size_t certain_bytes_ = 0;
  std::size_t possible_bytes_ = SIZE_MAX;
  std::string written_data_;
  std::size_t accepted_bytes_ = 0;
};

}  // namespace
}  // namespace waybill::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  waybill::testing::Scenario scenario({reinterpret_cast<const char*>(data), size});
  scenario.run_steps();
  scenario.check_outcome();
  return 0;
}
