/* Gathers the code and data that no relay uses. Linux maps a program in pieces of up to 2 MiB, so what lies between the
   parts that a relay does use counts toward its memory. Names find it where the whole program is optimised as one. In
   other builds the libraries' files also have it, with the generic code that they have instantiated. */
SECTIONS {
  .text.services : {
    /* A relay sorts a few long lists, so these come next to its own code. */
    *(.text.*sort*6stable* .text.*sort*8unstable* .text.*smallsort*[0-9]sort[0-9]* .text.*smallsort*small_sort* .text.*sort*5pivot*)
    *(.text.*mpmc*4zero* .text.*clap_builder*6output* .text.*clap_builder*5error* .text.*..fmt..Debug*)
    *(.text.*5scree3cli[4-9][a-mo-z]* .text.*5scree4init* .text.*5scree4plan* .text.*scree_node*publisher*)
    *(.text.*scree_mesh..router* .text.*scree_mesh*4mode* .text.*scree_mesh*6outbox*)
    *(.text.*tokio* .text.*tonic* .text.*hyper* .text.*axum* .text.*tower* .text.*2h2* .text.*h2..* .text.*http*)
    *(.text.*prost* .text.*futures_util* .text.*prometheus* .text.*hdrhistogram* .text.*matchit* .text.*ureq* .text.*serde_json*)
    *(.text.*rcgen* .text.*x509* .text.*asn1* .text.*yasna* .text.*der_parser* .text.*data_encoding*)
    *(.text.*clap_complete* .text.*gimli* .text.*addr2line* .text.*miniz* .text.*rustc_demangle* .text.*backtrace*)
    *(.text.*scree_api* .text.*scree_stream* .text.*scree_log* .text.*scree*endpoint*)
    *(.text.*scree_mesh*6router* .text.*scree_mesh*12rate_classes* .text.*petgraph* .text.*future*)
    *(.text.*scree_node*10membership* .text.*scree_node*8pem_file* .text.*scree_node*6output* .text.*toml..ser* .text.*toml3ser*)
    *(.text.*scree_node*census* .text.*scree_node*6margin* .text.*scree*inventory* .text.*scree*label* .text.*csv*)
    *(.text.*scree_lab*3run* .text.*scree_lab*injector* .text.*scree_lab*hosts*)
    *(.text.*kafka* .text.*ruzstd* .text.*lz4_flex* .text.*4snap* .text.*flate2* .text.*crc_fast*)
    *(.text.*scree_group* .text.*4raft* .text.*protobuf*)
    *lib*kafka*(.text.*) *libscree_group*(.text.*) *libraft*(.text.*) *libprotobuf*(.text.*)
    *libtokio*(.text.*) *libtonic*(.text.*) *libhyper*(.text.*) *libaxum*(.text.*) *libh2-*(.text.*) *libhttp*(.text.*)
    *libcsv*(.text.*) *libureq*(.text.*) *librcgen*(.text.*) *libx509*(.text.*) *libclap_complete*(.text.*)
    *libscree_api*(.text.*) *libscree_endpoint*(.text.*) *libscree_stream*(.text.*) *libscree_log*(.text.*)
  }
} INSERT AFTER .text;

SECTIONS {
  .rodata.services : {
    *libtokio*(.rodata.*) *libtonic*(.rodata.*) *libhyper*(.rodata.*) *libaxum*(.rodata.*) *libh2-*(.rodata.*)
    *libhttp*(.rodata.*) *libureq*(.rodata.*) *librcgen*(.rodata.*) *libx509*(.rodata.*) *libclap_complete*(.rodata.*)
    *libscree_api*(.rodata.*) *libscree_endpoint*(.rodata.*) *libscree_stream*(.rodata.*) *libscree_log*(.rodata.*)
    *lib*kafka*(.rodata.*) *(.rodata.*crc_fast*)
    *(.rodata.*encoding_rs*4data*)
    *(.gcc_except_table .gcc_except_table.*) /* Only a panic reads these. They would lie before the constants. */
  }
} INSERT AFTER .eh_frame;
