#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace waybill::security {

// PEM text.
struct CertificateSet {
  std::string authority_certificate;
  std::string node_certificate;
  std::string node_key;
};

// Creates an authority, and one certificate signed by it that is valid for `host_names` (DNS names,
// wildcards or IP addresses) as server and as client. The authority's key is discarded, so nothing
// else can ever be signed. Both certificates last ten years.
Result<CertificateSet> generate_certificates(const std::vector<std::string>& host_names);

}  // namespace waybill::security
