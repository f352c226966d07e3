#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

struct ssl_st;
struct ssl_ctx_st;
struct x509_st;

namespace waybill {

// Paths of PEM files. A client that presents no certificate sets only authority_file; if that is
// empty too, it trusts the system's authorities.
struct TlsFiles {
  std::string certificate_file;
  std::string key_file;
  std::string authority_file;
};

// The common name of a certificate whose holder may only read.
inline constexpr const char* read_only_common_name = "Waybill read-only";

bool is_read_only_certificate(const x509_st& certificate);

class TlsRecords;

// TLS on one non-blocking socket. One thread at a time may use it.
class TlsSession {
 public:
  explicit TlsSession(ssl_st* session);
  TlsSession(TlsSession&&) noexcept;
  TlsSession& operator=(TlsSession&&) noexcept;
  ~TlsSession();

  // Continues the handshake until it is established or would block.
  Status advance_handshake();
  // Each returns the number of bytes transferred, which is 0 if the call would block.
  Result<std::size_t> read_some(std::span<char> buffer);
  Result<std::size_t> write_some(std::string_view bytes);

  bool is_established() const;
  bool is_peer_read_only() const { return is_peer_read_only_; }
  // Whether the handshake waits for the socket to become writable.
  bool is_waiting_for_write() const;
  // Whether input has been read from the socket but not yet returned.
  bool has_buffered_input() const;
  // True only if the last read_some has left nothing in the socket.
  bool is_socket_drained() const;
  // A read or a write will follow.
  void prefetch_state() const;

 private:
  friend class TlsContext;
  struct TrafficSecrets;

  // OpenSSL's key log callback, which is its only interface to the secrets.
  static void record_secret(const ssl_st* session, const char* line);
  // Replaces session_ with records_ if the connection has TLS 1.3 and records of full size.
  void finish_handshake();
  Result<std::size_t> convert_result(int result, std::size_t byte_count) const;

  // Exactly one of these two is set.
  std::unique_ptr<TlsRecords> records_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  // Null after the handshake.
  std::unique_ptr<TrafficSecrets> secrets_;
  bool is_peer_read_only_ = false;
};

class TlsContext {
 public:
  // With `is_mutual`, each side requires a certificate signed by authority_file, whatever its host
  // name. Otherwise only the client verifies, and it checks the host name too.
  static Result<TlsContext> create(const TlsFiles& files, bool is_mutual);

  TlsSession make_server_session(int socket) const;
  TlsSession make_client_session(int socket, const std::string& host) const;

 private:
  explicit TlsContext(bool is_mutual);
  ssl_st* allocate_session(int socket) const;

  std::shared_ptr<ssl_ctx_st> context_;
  bool is_mutual_;
};

}  // namespace waybill
