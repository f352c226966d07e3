// TlsSession against OpenSSL's own record layer.

#include "runtime/real/tls.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/conf.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <filesystem>
#include <fstream>

#include "base/bytes.h"
#include "runtime/real/posix.h"
#include "runtime/real/real_runtime.h"
#include "security/credentials.h"
#include "security/user.h"

namespace waybill::security {
namespace {

using ::testing::HasSubstr;

// The peer's TLS 1.3 suite, or an empty string for TLS 1.2; and whether the peer is the server.
using Configuration = std::tuple<std::string, bool>;

// The peer uses memory buffers, so that a test decides which of its bytes arrive, and when.
class TlsTest : public testing::TestWithParam<Configuration> {
 protected:
  void SetUp() override {
    const auto& [suite, is_peer_server] = GetParam();
    ASSERT_TRUE(generate_credentials(runtime_, directory_, {}).ok());
    const TlsFiles files = load_credentials(runtime_, directory_)->client_tls;
    SSL_CTX* peer_context = peer_context_.get();
    SSL_CTX_use_certificate_chain_file(peer_context, files.certificate_file.c_str());
    SSL_CTX_use_PrivateKey_file(peer_context, files.key_file.c_str(), SSL_FILETYPE_PEM);
    if (suite.empty()) {
      SSL_CTX_set_max_proto_version(peer_context, TLS1_2_VERSION);
    } else {
      ASSERT_EQ(SSL_CTX_set_ciphersuites(peer_context, suite.c_str()), 1);
    }
    peer_.reset(SSL_new(peer_context));
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (is_peer_server ? SSL_set_accept_state : SSL_set_connect_state)(peer_.get());

    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    socket_ = FileDescriptor(sockets[0]);
    peer_socket_ = FileDescriptor(sockets[1]);
    const TlsContext context = *TlsContext::create(files, /*is_mutual=*/false);
    session_ = is_peer_server ? context.make_client_session(socket_.get(), "localhost")
                              : context.make_server_session(socket_.get());
    for (int round = 0; round < 4; ++round) {
      if (!session_->is_established()) ASSERT_TRUE(session_->advance_handshake().ok());
      forward_to_peer();
      SSL_do_handshake(peer_.get());
      // A server's session tickets arrive here.
      send_to_session(take_peer_output());
    }
    ASSERT_TRUE(session_->is_established());
  }

  void TearDown() override { std::filesystem::remove_all(directory_); }

  bool has_tls_1_3() const { return SSL_version(peer_.get()) == TLS1_3_VERSION; }

  std::string take_peer_output() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer_.get())), '\0');
    BIO_read(SSL_get_wbio(peer_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string seal_at_peer(std::string_view text) {
    EXPECT_EQ(SSL_write(peer_.get(), text.data(), static_cast<int>(text.size())), text.size());
    return take_peer_output();
  }

  void send_to_session(std::string_view bytes) {
    ASSERT_EQ(::send(peer_socket_.get(), bytes.data(), bytes.size(), 0), bytes.size());
  }

  void forward_to_peer() {
    std::array<char, 5000> bytes{};
    for (ssize_t count = 0;
         (count = ::recv(peer_socket_.get(), bytes.data(), bytes.size(), 0)) > 0;) {
      BIO_write(SSL_get_rbio(peer_.get()), bytes.data(), static_cast<int>(count));
    }
  }

  std::string read_at_peer() {
    forward_to_peer();
    std::string text;
    std::array<char, 4096> bytes{};
    for (int count = 0; (count = SSL_read(peer_.get(), bytes.data(), bytes.size())) > 0;) {
      text.append(bytes.data(), count);
    }
    return text;
  }

  // Reads as an event loop does: while the socket or the session has input. Sets error_.
  std::string read_at_session(std::size_t buffer_bytes = 64 * kibibyte) {
    std::string text;
    std::string buffer(buffer_bytes, '\0');
    char byte = 0;
    for (bool has_input = true; has_input;) {
      const Result<std::size_t> count = session_->read_some(buffer);
      if (!count.ok()) {
        error_ = count.error().message;
        break;
      }
      text.append(buffer, 0, *count);
      has_input = (*count > 0 && session_->has_buffered_input()) ||
                  ::recv(socket_.get(), &byte, 1, MSG_PEEK) > 0;
    }
    return text;
  }

  RealRuntime runtime_;
  std::string directory_ = testing::TempDir() + to_hex(generate_random_bytes(runtime_, 8));
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> peer_context_{SSL_CTX_new(TLS_method()),
                                                             SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> peer_{nullptr, SSL_free};
  FileDescriptor socket_;
  FileDescriptor peer_socket_;
  std::optional<TlsSession> session_;
  std::string error_;
};

TEST_P(TlsTest, ReadsRecordsHoweverTheyAreDivided) {
  // The zeros at its end must not be taken for padding.
  const std::string text = generate_random_bytes(runtime_, 100'000) + std::string(3, '\0');
  for (const std::size_t piece_bytes : {3, 1000, 16'406, 120'000}) {
    for (const std::size_t buffer_bytes : {100, 16'384, 1'000'000}) {
      SSL_set_block_padding(peer_.get(), buffer_bytes == 100 ? 512 : 0);
      const std::string records = seal_at_peer(text);
      std::string received;
      for (std::size_t offset = 0; offset < records.size(); offset += piece_bytes) {
        send_to_session(std::string_view(records).substr(offset, piece_bytes));
        received += read_at_session(piece_bytes == 3 ? 100 : buffer_bytes);
      }
      ASSERT_EQ(error_, "");
      ASSERT_TRUE(received == text) << piece_bytes << " " << buffer_bytes;
    }
  }
}

// A SocketStream recognizes a large transfer by the size of one read.
TEST_P(TlsTest, OneReadTakesAllThatHasArrived) {
  if (!has_tls_1_3()) return;
  const std::string text(150'000, 'a');
  send_to_session(seal_at_peer(text));
  std::string buffer(256 * kibibyte, '\0');
  std::size_t byte_count = *session_->read_some(buffer);
  while (session_->has_buffered_input()) byte_count += *session_->read_some(buffer);
  EXPECT_GE(byte_count, 128 * kibibyte);
}

TEST_P(TlsTest, WritesEachByteOnceToAFullSocket) {
  const std::string text = generate_random_bytes(runtime_, 2 * mebibyte);
  std::string received;
  int blocked_count = 0;
  for (std::string_view rest = text; !rest.empty();) {
    const std::size_t count = *session_->write_some(rest);
    rest.remove_prefix(count);
    if (count > 0) continue;
    ++blocked_count;
    received += read_at_peer();
  }
  EXPECT_GT(blocked_count, 0);
  EXPECT_TRUE(received + read_at_peer() == text);
}

TEST_P(TlsTest, FollowsAndAnswersKeyUpdates) {
  if (!has_tls_1_3()) return;
  int answer_count = 0;
  SSL_set_msg_callback_arg(peer_.get(), &answer_count);
  SSL_set_msg_callback(peer_.get(), [](int is_sent, int, int type, const void* message, std::size_t,
                                       SSL*, void* count) {
    if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
        *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE) {
      ++*static_cast<int*>(count);
    }
  });
  for (const int type :
       {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    send_to_session(seal_at_peer("before "));
    ASSERT_EQ(SSL_key_update(peer_.get(), type), 1);
    send_to_session(seal_at_peer("after"));
    EXPECT_EQ(read_at_session(), "before after");
    ASSERT_EQ(*session_->write_some("reply"), 5);
    EXPECT_EQ(read_at_peer(), "reply");
  }
  EXPECT_EQ(answer_count, 2);
}

TEST_P(TlsTest, ReturnsNothingOfADamagedRecord) {
  send_to_session(seal_at_peer("first"));
  std::string record = seal_at_peer("second");
  record[record.size() - 18] ^= 1;
  send_to_session(record);
  EXPECT_EQ(read_at_session(), "first");
  EXPECT_THAT(error_, HasSubstr("TLS"));
}

TEST_P(TlsTest, RefusesADuplicatedRecord) {
  const std::string record = seal_at_peer("once");
  send_to_session(record + record);
  EXPECT_EQ(read_at_session(), "once");
  EXPECT_THAT(error_, HasSubstr("TLS"));
}

TEST_P(TlsTest, RefusesARecordAboveTheSizeLimit) {
  send_to_session("\x17\x03\x03\x7f\xff");
  EXPECT_EQ(read_at_session(), "");
  EXPECT_THAT(error_, HasSubstr("TLS"));
}

TEST_P(TlsTest, ReportsTheEndAfterTheLastData) {
  const std::string record = seal_at_peer("last");
  SSL_shutdown(peer_.get());
  send_to_session(record + take_peer_output());
  EXPECT_EQ(read_at_session(), "last");
  EXPECT_THAT(error_, HasSubstr("closed by the peer"));
}

// Exits with 0 if a system configuration enables kernel TLS, but not for a TlsSession.
[[noreturn]] void check_kernel_tls(const std::string& path) {
  std::ofstream(path) << "openssl_conf = main\n[main]\nssl_conf = ssl\n[ssl]\n"
                         "system_default = defaults\n[defaults]\nOptions = KTLS\n";
  OPENSSL_init_ssl(0, nullptr);
  CHECK(CONF_modules_load_file(path.c_str(), nullptr, 0) == 1);
  std::filesystem::remove(path);
  static const SSL* last_session = nullptr;
  const auto record_session = [](void* session, void*, CRYPTO_EX_DATA*, int, auto, void*) {
    last_session = static_cast<const SSL*>(session);
  };
  CHECK(SSL_get_ex_new_index(0, nullptr, record_session, nullptr, nullptr) >= 0);
  const auto uses_kernel_tls = [] {
    return (SSL_get_options(last_session) & SSL_OP_ENABLE_KTLS) != 0;
  };
  CHECK(SSL_new(SSL_CTX_new(TLS_method())) != nullptr && uses_kernel_tls());
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  const TlsSession session = TlsContext::create({}, false)->make_server_session(socket.get());
  std::_Exit(uses_kernel_tls() ? 1 : 0);
}

// The kernel would encrypt with the key and the nonces of TlsRecords.
TEST(TlsConfigurationDeathTest, IgnoresKernelTlsInTheSystemConfiguration) {
  const std::string path = fmt::format("{}openssl-{}.cnf", testing::TempDir(), ::getpid());
  EXPECT_EXIT(check_kernel_tls(path), testing::ExitedWithCode(0), "");
}

INSTANTIATE_TEST_SUITE_P(Peers, TlsTest,
                         testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256",
                                                          "TLS_AES_256_GCM_SHA384",
                                                          "TLS_CHACHA20_POLY1305_SHA256", ""),
                                          testing::Bool()));

}  // namespace
}  // namespace waybill::security
