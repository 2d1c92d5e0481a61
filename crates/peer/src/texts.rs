//! `SHOW TEXTS`, and what status says of them: the views and rollups that requests without a date have ended.

use catalog::{EndedText, MOST_TEXT_BYTES, Text, TextListing, View, WantedTexts};
use serde::Serialize;
use sql::{Output, Session};

use crate::{Error, Peer};

/// Of one answer.
const MOST_ROWS: u64 = 100;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct TextStatus {
    pub count: u64,
    pub bytes: u64,
    pub most_bytes: u64,
    /// A warning: they take over half of their room.
    pub crowded: bool,
}

pub(crate) fn no_room() -> Error {
    Error::TooLarge(format!(
        "the trash has no room for the text that this would end, since texts may take {} MiB; end the statement with \
         AS OF n, where n is from SELECT current_snapshot(), or save what SHOW TEXTS lists and run PURGE TEXTS AS OF n",
        MOST_TEXT_BYTES >> 20
    ))
}

impl Peer {
    async fn list_texts(&self, view: &View, wanted: WantedTexts) -> Result<TextListing, Error> {
        if view.gate().floor < format::V5 {
            return Ok(TextListing::default());
        }
        Ok(self.0.catalog.texts(view.snapshot(), wanted).await?)
    }

    pub(crate) async fn text_status(&self, view: &View) -> Option<TextStatus> {
        let TextListing { count, bytes, .. } = self.list_texts(view, WantedTexts::default()).await.ok()?;
        let most_bytes = MOST_TEXT_BYTES as u64;
        Some(TextStatus { count, bytes, most_bytes, crowded: bytes > most_bytes / 2 })
    }

    pub(crate) async fn show_texts(
        &self,
        view: &View,
        name: Option<String>,
        offset: u64,
        session: &Session,
    ) -> Result<Output, Error> {
        let listing = self.list_texts(view, WantedTexts { name, offset, limit: MOST_ROWS }).await?;
        // Only such a view can number the snapshots.
        let newest = listing.texts.iter().map(|it| it.ended).fold(view.snapshot(), Ord::max);
        let view = self.0.catalog.view_at(newest, None).await?;
        let remaining = (0..listing.count.saturating_sub(offset)).rev();
        let rows = listing.texts.into_iter().zip(remaining).map(|(EndedText { name, ended, text }, more)| {
            let statement = match text {
                Text::View { columns, query } => sql::write_ended_view(&name, &columns, &query, session),
                Text::Rollup(statement) => statement,
            };
            (name, view.number_of(ended) as i64, more as i64, statement)
        });
        Ok(Output::ended_texts(rows.collect()))
    }
}
