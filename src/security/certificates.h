#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace waybill::security {

// PEM text.
struct CertificateSet {
  std::string authority_certificate;
  std::string node_certificate;
  std::string node_key;
};

struct Validity {
  WallTime start = WallTime::min();
  WallTime end = WallTime::max();
};

// Fails, naming the period, unless it includes `now`.
Status check_validity(const Validity& validity, WallTime now);

// Returns the period of each certificate in `pem`.
std::vector<Validity> list_validity_periods(std::string_view pem);

// Creates an authority, and one certificate signed by it that is valid for `host_names` (DNS names,
// wildcards or IP addresses) as server and as client. The authority's key is discarded, so nothing
// else can ever be signed. Both certificates last ten years.
Result<CertificateSet> generate_certificates(const std::vector<std::string>& host_names);

}  // namespace waybill::security
