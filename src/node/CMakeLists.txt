waybill_library(node DEPENDS base runtime document storage rpc security replication routing messages
  shard config router TEST_DEPENDS simulated_runtime)
set_property(SOURCE version.cc PROPERTY COMPILE_DEFINITIONS WAYBILL_VERSION="${PROJECT_VERSION}")

# Embeds each file of the status page as a string literal: #include "node/<file name>.inc".
foreach(name index.html page.css page.js)
  file(READ status_page/${name} content)
  file(CONFIGURE OUTPUT "${PROJECT_BINARY_DIR}/generated/node/${name}.inc"
    CONTENT "R\"page(@content@)page\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page/${name})
endforeach()
