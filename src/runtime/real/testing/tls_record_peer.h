#pragma once

#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/real/posix.h"
#include "runtime/real/tls_records.h"

namespace waybill::testing {

inline constexpr char alert_type = 21;
inline constexpr char handshake_type = 22;
inline constexpr char data_type = 23;
inline constexpr std::string_view key_update{"\x18\0\0\x01\0", 5};
inline constexpr std::string_view key_update_request{"\x18\0\0\x01\x01", 5};

// One direction of TLS_AES_128_GCM_SHA256. It shares no code with TlsRecords, and unlike OpenSSL's
// record layer it also seals records that are not allowed.
class RecordCipher {
 public:
  explicit RecordCipher(std::string secret) : secret_(std::move(secret)) { derive_key(); }

  // `plain_text` has the content, its type and the padding.
  std::string seal_record(std::string plain_text) {
    std::string record = "\x17\x03\x03";
    append_big_endian(record, static_cast<std::uint16_t>(plain_text.size() + tag_bytes));
    std::string tag(tag_bytes, '\0');
    CHECK(apply_cipher(record, plain_text, tag, true));
    return record + plain_text + tag;
  }

  // Returns the plain text, or nullopt unless the record has the next nonce of the current key.
  std::optional<std::string> open_record(std::string_view record) {
    std::string text(record.substr(header_bytes, record.size() - header_bytes - tag_bytes));
    std::string tag(record.substr(record.size() - tag_bytes));
    if (!apply_cipher(std::string(record.substr(0, header_bytes)), text, tag, false)) return {};
    return text;
  }

  void update_key() {
    secret_ = expand_label("traffic upd", secret_.size());
    derive_key();
  }
  std::uint64_t get_record_count() const { return record_count_; }

  static constexpr std::size_t header_bytes = 5;

 private:
  static constexpr std::size_t tag_bytes = 16;

  static unsigned char* get_bytes(std::string& text) {
    return reinterpret_cast<unsigned char*>(text.data());
  }

  std::string expand_label(const std::string& label, std::size_t byte_count) {
    std::string information{'\0', static_cast<char>(byte_count),
                            static_cast<char>(6 + label.size())};
    information += "tls13 " + label + '\0';
    const std::unique_ptr<EVP_PKEY_CTX, void (*)(EVP_PKEY_CTX*)> owner(
        EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr), EVP_PKEY_CTX_free);
    EVP_PKEY_CTX* context = owner.get();
    std::string output(byte_count, '\0');
    CHECK(EVP_PKEY_derive_init(context) == 1 &&
          EVP_PKEY_CTX_set_hkdf_mode(context, EVP_KDF_HKDF_MODE_EXPAND_ONLY) == 1 &&
          EVP_PKEY_CTX_set_hkdf_md(context, EVP_sha256()) == 1 &&
          EVP_PKEY_CTX_set1_hkdf_key(context, get_bytes(secret_), int(secret_.size())) == 1 &&
          EVP_PKEY_CTX_add1_hkdf_info(context, get_bytes(information), int(information.size())) ==
              1 &&
          EVP_PKEY_derive(context, get_bytes(output), &byte_count) == 1);
    return output;
  }

  void derive_key() {
    key_ = expand_label("key", 16);
    initial_vector_ = expand_label("iv", 12);
    record_count_ = 0;
  }

  bool apply_cipher(std::string header, std::string& text, std::string& tag, bool is_sealing) {
    std::string nonce(4, '\0');
    append_big_endian(nonce, record_count_++);
    for (std::size_t index = 0; index < nonce.size(); ++index)
      nonce[index] = static_cast<char>(nonce[index] ^ initial_vector_[index]);
    const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owner(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* context = owner.get();
    int size = 0;
    return EVP_CipherInit(context, EVP_aes_128_gcm(), get_bytes(key_), get_bytes(nonce),
                          is_sealing ? 1 : 0) == 1 &&
           EVP_CipherUpdate(context, nullptr, &size, get_bytes(header), header_bytes) == 1 &&
           EVP_CipherUpdate(context, get_bytes(text), &size, get_bytes(text), int(text.size())) ==
               1 &&
           (is_sealing ||
            EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag.data()) == 1) &&
           EVP_CipherFinal(context, get_bytes(tag), &size) == 1 &&
           (!is_sealing ||
            EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag.data()) == 1);
  }

  std::string secret_;
  std::string key_;
  std::string initial_vector_;
  std::uint64_t record_count_ = 0;
};

// A TlsRecords, and its peer at the other end of a socket pair.
class TlsRecordPeer {
 public:
  // Both arguments are those of the TlsRecords.
  TlsRecordPeer(bool is_client, std::uint64_t max_records_per_key) {
    std::array<int, 2> sockets{};
    CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    socket_ = FileDescriptor(sockets[0]);
    peer_socket_ = FileDescriptor(sockets[1]);
    records_.emplace(socket_.get(),
                     TlsRecords::Parameters{EVP_aes_128_gcm(), EVP_sha256(), std::string(32, 'r'),
                                            std::string(32, 'w'), is_client, max_records_per_key});
  }

  TlsRecords& get_records() { return *records_; }

  // Appends a record to `unsent_bytes`.
  void add_record(char type, std::string_view content, std::size_t padding_bytes = 0) {
    unsent_bytes +=
        sender.seal_record(std::string(content) + type + std::string(padding_bytes, '\0'));
  }

  // Sends up to `byte_count` of `unsent_bytes`, and has the TlsRecords read until it reports an
  // error or a drained socket.
  void deliver_bytes(std::size_t byte_count = SIZE_MAX, std::size_t buffer_bytes = 1000) {
    std::string buffer(buffer_bytes, '\0');
    for (byte_count = std::min(byte_count, unsent_bytes.size()); byte_count > 0 && error.empty();) {
      const ssize_t sent_count = ::send(peer_socket_.get(), unsent_bytes.data(), byte_count, 0);
      CHECK(sent_count > 0,
            "the TlsRecords has left input in a socket that it reported as drained");
      unsent_bytes.erase(0, sent_count);
      byte_count -= sent_count;
      do {
        const Result<std::size_t> count = records_->read_some(buffer);
        if (count.ok()) delivered_data.append(buffer, 0, *count);
        if (!count.ok()) error = count.error().message;
      } while (error.empty() && (records_->has_buffered_input() || !records_->is_socket_drained()));
    }
  }

  // Opens what the TlsRecords has sent. Aborts if a record is not authentic or not allowed.
  void receive_records() {
    std::array<char, 8192> bytes{};
    for (ssize_t count = 0;
         (count = ::recv(peer_socket_.get(), bytes.data(), bytes.size(), 0)) > 0;)
      input_.append(bytes.data(), count);
    while (input_.size() >= RecordCipher::header_bytes) {
      const std::size_t size =
          RecordCipher::header_bytes + load_big_endian<std::uint16_t>(&input_[3]);
      if (input_.size() < size) return;
      std::optional<std::string> text = receiver_.open_record(input_.substr(0, size));
      input_.erase(0, size);
      CHECK(text && text->size() <= 16 * kibibyte + 1 && !alert);
      max_record_count = std::max(max_record_count, receiver_.get_record_count());
      const char type = text->back();
      text->pop_back();
      if (type == data_type) {
        received_data += *text;
      } else if (type == alert_type) {
        CHECK(text->size() == 2);
        alert = text->back();
      } else {
        CHECK(type == handshake_type && *text == key_update);
        receiver_.update_key();
        ++key_update_count;
      }
    }
  }

  RecordCipher sender{std::string(32, 'r')};
  std::string unsent_bytes;
  // What the reads of the TlsRecords have returned.
  std::string delivered_data;
  std::string error;
  // What the peer has received.
  std::string received_data;
  std::optional<int> alert;
  int key_update_count = 0;
  // Under one key.
  std::uint64_t max_record_count = 0;

 private:
  FileDescriptor socket_;
  FileDescriptor peer_socket_;
  std::optional<TlsRecords> records_;
  RecordCipher receiver_{std::string(32, 'w')};
  std::string input_;
};

}  // namespace waybill::testing
