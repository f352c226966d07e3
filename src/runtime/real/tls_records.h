#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

struct evp_cipher_st;
struct evp_cipher_ctx_st;
struct evp_md_st;

namespace waybill {

// The record protocol of TLS 1.3 (RFC 8446, section 5) on a non-blocking socket, after OpenSSL's
// handshake and with OpenSSL's ciphers. It takes half the time of OpenSSL's own, and holds no
// buffer between records. See journal/tls_records.md.
class TlsRecords {
 public:
  struct Parameters {
    // An AEAD with a nonce of 12 bytes and a tag of 16.
    const evp_cipher_st* cipher;
    const evp_md_st* digest;
    // The first application traffic secret of each direction, which has protected no record.
    std::string_view read_secret;
    std::string_view write_secret;
    bool is_client;
    // A write under a key that has protected this many records begins with a key update. The
    // default is below the limit of AES-GCM (RFC 8446, section 5.5).
    std::uint64_t max_records_per_key = std::uint64_t{1} << 24U;
  };

  TlsRecords(int socket, const Parameters& parameters);

  // As the methods of TlsSession. After write_some has returned 0, the next call must pass the same
  // bytes, or more.
  Result<std::size_t> read_some(std::span<char> buffer);
  Result<std::size_t> write_some(std::string_view bytes);
  bool has_buffered_input() const { return has_backlog() && backlog_->has_input(); }
  bool is_socket_drained() const { return is_socket_drained_; }

 private:
  enum class ContentType : char { alert = 21, handshake = 22, application_data = 23 };

  // The protection of one direction.
  class Protection {
   public:
    Protection(const Parameters& parameters, bool is_sender);
    Protection(const Protection&) = delete;
    Protection& operator=(const Protection&) = delete;
    ~Protection();

    // Writes a whole record to `target`, and returns its end.
    char* seal_record(ContentType type, std::string_view content, char* target);
    // Decrypts the body of `record` in place. Returns false unless it is authentic.
    bool open_record(std::span<char> record);
    // Continues with the next traffic secret.
    void update_key();
    std::uint64_t get_record_count() const { return record_count_; }

   private:
    void derive_key();
    // Returns the thread's context of the cipher, which is ready for the record's body.
    evp_cipher_ctx_st* begin_record(const char* header, bool is_sender);
    void expand_secret(std::string_view label, std::span<unsigned char> output) const;

    const evp_cipher_st* cipher_;
    std::uint64_t record_count_ = 0;
    std::array<unsigned char, 32> key_{};
    std::array<unsigned char, 12> initial_vector_{};
    const evp_md_st* digest_;
    std::string secret_;
  };

  // What remains from one call to the next, which is usually nothing.
  struct Backlog {
    bool has_input() const { return !plain_input.empty() || input_error; }

    // The start of a record.
    std::string partial_record;
    // Decrypted, but not yet returned.
    std::string plain_input;
    // The start of a handshake message.
    std::string partial_message;
    // Reported after plain_input.
    std::optional<Error> input_error;
    // The end of the records that hold the first `sealed_bytes` of the caller's output.
    std::string unsent_records;
    std::size_t sealed_bytes = 0;
  };

  bool has_backlog() const { return backlog_ != nullptr; }
  Backlog& get_backlog();
  void release_empty_backlog();
  Result<std::size_t> take_buffered_input(std::span<char> buffer);
  // These move the start of `buffer` past the application data that they have received.
  // Makes one system call, and returns true if another is likely to find more.
  Result<bool> receive_records(std::span<char>& buffer);
  // Opens the whole records at the start of `input`, and removes them.
  Status open_records(std::span<char>& input, std::span<char>& buffer);
  Status handle_content(ContentType type, std::string_view content, std::span<char>& buffer);
  Status handle_handshake(std::string_view content);
  // Sends a fatal alert unless other output is waiting. Every later write fails.
  Error abort_with_alert(int description, std::string_view cause);
  // Returns the number of bytes that the kernel has accepted.
  Result<std::size_t> send_bytes(std::string_view bytes) const;

  int socket_;
  bool is_client_;
  bool is_key_update_requested_ = false;
  bool is_socket_drained_ = false;
  bool is_aborted_ = false;
  // Consecutive received records without application data.
  int empty_record_count_ = 0;
  std::uint64_t max_records_per_key_;
  std::unique_ptr<Backlog> backlog_;
  Protection input_;
  Protection output_;
};

}  // namespace waybill
