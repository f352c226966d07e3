#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace waybill::security {

// PEM text.
struct KeyPair {
  std::string certificate;
  std::string key;
};

struct Validity {
  WallTime start = WallTime::min();
  WallTime end = WallTime::max();
};

// Fails, naming the period, unless it includes `now`.
Status check_validity(const Validity& validity, WallTime now);

// Returns the period of each certificate in `pem`.
std::vector<Validity> list_validity_periods(std::string_view pem);

// Creates a self-signed authority that lasts ten years.
KeyPair generate_authority();

// These create a certificate that expires with `authority`. A node's is valid for `host_names` (DNS
// names, wildcards or IP addresses) and loopback, as server and as client.
Result<KeyPair> issue_node_certificate(const KeyPair& authority,
                                       const std::vector<std::string>& host_names);
// No peer accepts it from a server. See Server::permit_read_only_callers.
Result<KeyPair> issue_read_only_certificate(const KeyPair& authority);
// For the HTTP port of a read-only credential's holder. No node accepts it from any peer.
Result<KeyPair> issue_monitoring_certificate(const KeyPair& authority,
                                             const std::vector<std::string>& host_names);

bool is_read_only(std::string_view certificate_pem);

enum class TlsRole : std::uint8_t { client, server };

// Whether the extensions of the first certificate of `chain_pem` permit `role`.
bool is_role_permitted(std::string_view chain_pem, TlsRole role);

// Fails unless the first certificate of `chain_pem` is valid for `role` now, under one of
// `authorities_pem`.
Status verify_certificate(std::string_view chain_pem, std::string_view authorities_pem,
                          TlsRole role);

}  // namespace waybill::security
