/* Gathers the code that no relay runs. Linux maps a program in pieces of up to 2 MiB, so code that lies between what a
   relay does run counts toward its memory. */
SECTIONS {
  .text.services : {
    *(.text.*tokio* .text.*tonic* .text.*hyper* .text.*axum* .text.*tower* .text.*2h2* .text.*h2..* .text.*http*)
    *(.text.*prost* .text.*futures_util* .text.*prometheus* .text.*hdrhistogram* .text.*matchit* .text.*ureq* .text.*serde_json*)
    *(.text.*rcgen* .text.*x509* .text.*asn1* .text.*clap_complete*)
    *(.text.*scree_api* .text.*scree_stream* .text.*scree_log* .text.*scree*endpoint* .text.*scree_mesh*4port*)
    *(.text.*scree_lab*3run* .text.*scree_lab*injector* .text.*scree_lab*hosts*)
  }
} INSERT AFTER .text;
