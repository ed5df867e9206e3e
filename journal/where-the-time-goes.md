# Where the time goes

    cargo build --release -p scree-lab && bench/stages

It plays `field` on 600 real relays, and follows every 13th message through all processes by their stamps. The lab writes them, and without the lab a stamp is a load and a branch.
Where a block has several shards, the stages follow the one that completed the message.
