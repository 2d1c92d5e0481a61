//! `UNDROP`, `PURGE`, `SHOW TEXTS` and `RESUME EXPIRY`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use layout::TableId;

use super::ddl::{expect_table, name, word};
use crate::{SqlError, Statement};

/// A table in the trash. Its id tells it from others of its name.
#[derive(Clone, Debug, PartialEq)]
pub struct InTrash {
    pub name: String,
    pub id: Option<TableId>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TrashOrder {
    Undrop { table: InTrash, new_name: Option<String> },
    PurgeTable(InTrash),
    PurgeExpired { table: String },
    PurgeTexts,
    PurgeAll,
    ResumeExpiry,
}

impl TrashOrder {
    /// What a client is told has been done.
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Undrop { .. } => "UNDROP TABLE",
            Self::PurgeTable(_) | Self::PurgeExpired { .. } | Self::PurgeTexts | Self::PurgeAll => "PURGE",
            Self::ResumeExpiry => "RESUME EXPIRY",
        }
    }
}

/// `None` for any other statement.
pub(super) fn order(parser: &mut Parser) -> Result<Option<TrashOrder>, SqlError> {
    if word(parser, "UNDROP") {
        undrop(parser).map(Some)
    } else if word(parser, "PURGE") {
        purge(parser).map(Some)
    } else if !word(parser, "RESUME") {
        Ok(None)
    } else if word(parser, "EXPIRY") {
        Ok(Some(TrashOrder::ResumeExpiry))
    } else {
        Ok(parser.expected("EXPIRY", parser.peek_token())?)
    }
}

fn undrop(parser: &mut Parser) -> Result<TrashOrder, SqlError> {
    word(parser, "LOOKUP");
    expect_table(parser, "UNDROP")?;
    let table = in_trash(parser)?;
    let new_name = parser.parse_keyword(Keyword::AS).then(|| name(parser)).transpose()?;
    if let Some(name) = &new_name {
        crate::system::check_new_name(name)?;
    }
    Ok(TrashOrder::Undrop { table, new_name })
}

fn purge(parser: &mut Parser) -> Result<TrashOrder, SqlError> {
    if word(parser, "TABLE") {
        in_trash(parser).map(TrashOrder::PurgeTable)
    } else if word(parser, "EXPIRED") {
        parser.expect_keyword(Keyword::FROM)?;
        Ok(TrashOrder::PurgeExpired { table: name(parser)? })
    } else if word(parser, "TEXTS") {
        Ok(TrashOrder::PurgeTexts)
    } else if word(parser, "TRASH") {
        Ok(TrashOrder::PurgeAll)
    } else {
        Ok(parser.expected("TABLE, EXPIRED FROM, TEXTS or TRASH", parser.peek_token())?)
    }
}

/// `SHOW TEXTS [OF name] [OFFSET number]`. `None` for any other statement.
pub(super) fn show_texts(parser: &mut Parser) -> Result<Option<Statement>, SqlError> {
    if !parser.parse_keyword(Keyword::SHOW) {
        return Ok(None);
    }
    if !word(parser, "TEXTS") {
        parser.prev_token();
        return Ok(None);
    }
    let name = word(parser, "OF").then(|| name(parser)).transpose()?;
    let offset = word(parser, "OFFSET").then(|| parser.parse_literal_uint()).transpose()?;
    Ok(Some(Statement::ShowTexts { name, offset: offset.unwrap_or(0) }))
}

/// `name [ID number]`.
fn in_trash(parser: &mut Parser) -> Result<InTrash, SqlError> {
    let name = name(parser)?;
    let id = word(parser, "ID").then(|| parser.parse_literal_uint()).transpose()?;
    Ok(InTrash { name, id: id.map(TableId) })
}
