//! The load through Scree's Rust client. A message is confirmed when it is saved: synced by a majority at each end.

use anyhow::Result;
use scree_api::v1::ReadRequest;
use scree_api::{Producer, Reader, connect, dated_name};

use crate::load::{Check, Load, Run, Schedule, payload};

pub async fn play(to: &str, from: &str, load: Load) -> Result<(Run, Check)> {
    let producer = Producer::start(connect(to).await?, dated_name("bench"));
    let (mut progress, mut run) = (producer.progress(), load.begin());
    let offering = tokio::spawn(offer(producer, run.schedule));
    while progress.changed().await.is_ok() {
        run.note_confirmed(progress.borrow().saved_through.try_into()?);
    }
    offering.await??;

    let request = ReadRequest { from_position: 1, stop_at_end: true, ..ReadRequest::default() };
    let (mut reader, mut check) = (Reader::new(connect(from).await?, request), Check::of(&run));
    while let Some(messages) = reader.next_batch().await? {
        messages.iter().for_each(|message| check.note_read(&message.payload));
    }
    Ok((run, check))
}

async fn offer(producer: Producer, schedule: Schedule) -> Result<()> {
    for index in (0..).take_while(|&index| schedule.is_offered(index)) {
        schedule.await_due(index).await;
        producer.send(payload(index)).await?;
    }
    producer.finish().await?;
    Ok(())
}
