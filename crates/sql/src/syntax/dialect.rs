//! PostgreSQL's dialect, with its order of operators, and a bound on backtracking.
//!
//! The parser tries some constructs twice, so ten nested ones that are wrong take it minutes to give up on.

use std::any::TypeId;
use std::cell::Cell;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, CaseWhen, DataType, Expr, TrimWhereField, UnaryOperator, Value,
};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::is_keyword;
use super::respell::join;
use super::scalars::cast;

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

#[derive(Debug)]
pub(super) struct Bounded {
    /// How many more times the parser may start on an expression.
    attempts: Cell<usize>,
    /// How many more bytes of syntax, as it prints, may be copied.
    copies: Cell<usize>,
}

impl Bounded {
    pub fn for_tokens(tokens: usize) -> Self {
        Self { attempts: Cell::new(1000 + 4 * tokens), copies: Cell::new(4 << 20) }
    }

    /// The parser only lends us an operator's left side. In a chain that is all which came before, at every link.
    fn copy(&self, left: &Expr) -> Result<Box<Expr>, ParserError> {
        let rest = self.copies.get().checked_sub(left.to_string().len());
        self.copies.set(rest.ok_or(ParserError::RecursionLimitExceeded)?);
        Ok(Box::new(left.clone()))
    }
}

/// If the parser is just inside `((`, the token after the inner pair.
fn after_inner_pair<'a>(parser: &'a Parser) -> Option<&'a Token> {
    if parser.get_current_token().token != Token::LParen || parser.peek_token_ref().token != Token::LParen {
        return None;
    }
    let tokens = (parser.index()..).map(|index| &parser.token_at(index).token);
    let mut tokens = tokens.filter(|token| !matches!(token, Token::Whitespace(_)));
    let mut depth = 0;
    tokens.find(|token| {
        depth += i32::from(**token == Token::LParen) - i32::from(**token == Token::RParen);
        depth == 0 || **token == Token::EOF
    });
    tokens.next()
}

fn continues_query(token: &Token) -> bool {
    use Keyword::{EXCEPT, FETCH, INTERSECT, LIMIT, OFFSET, UNION};
    is_keyword(token, &[UNION, INTERSECT, EXCEPT, LIMIT, OFFSET, FETCH])
}

/// Whether the parser is just inside `((SELECT ...) UNION ...)` or `(VALUES ...)`, which it would take for a value in parentheses.
fn starts_query(parser: &Parser) -> bool {
    let [first, second] = parser.peek_tokens_ref().map(|next| &next.token);
    let is_values = is_keyword(first, &[Keyword::VALUES]) && *second == Token::LParen;
    is_values && parser.get_current_token().token == Token::LParen
        || after_inner_pair(parser).is_some_and(continues_query)
}

/// Takes the `IN (` of `IN ((SELECT 1), 2)`, where the parser would take the first value for all. Gives whether it is negated.
fn take_start_of_list(parser: &mut Parser) -> Option<bool> {
    let negated = is_keyword(&parser.peek_token_ref().token, &[Keyword::NOT]);
    let before = usize::from(negated);
    if !is_keyword(&parser.peek_nth_token_ref(before).token, &[Keyword::IN]) {
        return None;
    }
    (0..before + 2).for_each(|_| parser.advance_token());
    let follows_value = |next: &Token| {
        *next != Token::RParen && !continues_query(next) && !is_keyword(next, &[Keyword::ORDER])
    };
    if after_inner_pair(parser).is_some_and(follows_value) {
        return Some(negated);
    }
    (0..before + 2).for_each(|_| parser.prev_token());
    None
}

fn rest_of_list(parser: &mut Parser, subject: Box<Expr>, negated: bool) -> Result<Expr, ParserError> {
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::InList { expr: subject, list, negated })
}

/// Of the likes of `<<= ANY (`, which the parser refuses, the operator and the one that joins its results.
pub(super) fn start_of_networks(
    [operator, word, open]: [&Token; 3],
) -> Option<(BinaryOperator, BinaryOperator)> {
    if *open != Token::LParen || !is_keyword(word, &[Keyword::ANY, Keyword::SOME, Keyword::ALL]) {
        return None;
    }
    let chain = if is_keyword(word, &[Keyword::ALL]) { BinaryOperator::And } else { BinaryOperator::Or };
    let op = match operator {
        Token::ShiftLeft => BinaryOperator::PGBitwiseShiftLeft,
        Token::ShiftRight => BinaryOperator::PGBitwiseShiftRight,
        Token::Overlap => BinaryOperator::PGOverlap,
        Token::CustomBinaryOperator(name) if matches!(&**name, "<<=" | ">>=") => {
            BinaryOperator::Custom(name.clone())
        }
        _ => return None,
    };
    Some((op, chain))
}

fn take_start_of_networks(parser: &mut Parser) -> Option<(BinaryOperator, BinaryOperator)> {
    let start = start_of_networks(parser.peek_tokens_ref().map(|next| &next.token));
    start.inspect(|_| (0..3).for_each(|_| parser.advance_token()))
}

/// What follows that, as one test for each element of the array.
fn with_each_network(
    parser: &mut Parser,
    left: impl Fn() -> Result<Box<Expr>, ParserError>,
    op: BinaryOperator,
    chain: BinaryOperator,
) -> Result<Expr, ParserError> {
    let start = parser.peek_token();
    let not_a_list =
        |parser: &Parser| parser.expected("a list of networks (join to those of a table)", start.clone());
    if !is_keyword(&start.token, &[Keyword::ARRAY]) {
        return not_a_list(parser);
    }
    let networks = match parser.parse_expr()? {
        Expr::Array(list) => list.elem,
        Expr::Cast {
            expr, data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(ty, None)), ..
        } => {
            let Expr::Array(list) = *expr else { return not_a_list(parser) };
            list.elem.into_iter().map(|network| cast(network, (*ty).clone())).collect()
        }
        _ => return not_a_list(parser),
    };
    parser.expect_token(&Token::RParen)?;
    let test = |network| Ok(Expr::BinaryOp { left: left()?, op: op.clone(), right: Box::new(network) });
    let mut tests = networks.into_iter().map(test).collect::<Result<Vec<_>, ParserError>>()?;
    if tests.is_empty() {
        tests.push(Expr::value(Value::Boolean(chain == BinaryOperator::And)));
    }
    Ok(Expr::Nested(Box::new(join(tests, &chain))))
}

/// Whether a precision or a unit stands between `INTERVAL` and its string. The parser would drop it.
fn starts_qualified_interval(parser: &Parser) -> bool {
    use Keyword::{DAY, HOUR, INTERVAL, MINUTE, MONTH, SECOND, YEAR};
    let [first, second] = parser.peek_tokens_ref().map(|next| &next.token);
    is_keyword(first, &[INTERVAL])
        && (*second == Token::LParen || is_keyword(second, &[YEAR, MONTH, DAY, HOUR, MINUTE, SECOND]))
}

/// Takes an `interval` that no amount follows, and so is a name. The parser would take whatever follows for its amount.
fn name_interval(parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
    let [first, second] = parser.peek_tokens_ref().map(|next| &next.token);
    let is_amount =
        matches!(second, Token::SingleQuotedString(_) | Token::Number(..) | Token::Placeholder(_))
            || is_keyword(second, &[Keyword::CAST, Keyword::NULL]);
    (is_keyword(first, &[Keyword::INTERVAL]) && !is_amount)
        .then(|| parser.parse_identifier().map(Expr::Identifier))
}

/// Stands before an operator that was written `OPERATOR(pg_catalog.*)`, and so ranks with `||`. No text gives this token.
pub(crate) fn spelled_operator() -> Token {
    Token::CustomBinaryOperator("OPERATOR".into())
}

fn take_spelled_operator(parser: &mut Parser) -> bool {
    matches!(parser.peek_token_ref().token, Token::CustomBinaryOperator(_))
        && parser.consume_token(&spelled_operator())
}

/// Takes a prefix operator, and gives the precedence at which its operand ends. The parser's own are not PostgreSQL's,
/// where `-2 ^ 2` is 4, `~1 + 1` is -3, and `NOT EXISTS` is two operators.
fn prefix_operator(parser: &mut Parser) -> Option<(UnaryOperator, Precedence)> {
    let sign = if take_spelled_operator(parser) { Precedence::PgOther } else { Precedence::AtTz };
    let operator = match &parser.peek_token_ref().token {
        Token::Plus => (UnaryOperator::Plus, sign),
        Token::Minus => (UnaryOperator::Minus, sign),
        Token::Tilde => (UnaryOperator::BitwiseNot, Precedence::PgOther),
        token if is_keyword(token, &[Keyword::NOT]) => (UnaryOperator::Not, Precedence::UnaryNot),
        _ => return None,
    };
    parser.advance_token();
    Some(operator)
}

/// The parser ranks these with `=`. In PostgreSQL they rank with `||`, as all operators do that are not the standard's.
fn is_other_operator(token: &Token) -> bool {
    use Token::*;
    let is_regex =
        matches!(token, Tilde | TildeAsterisk | ExclamationMarkTilde | ExclamationMarkTildeAsterisk);
    let is_like = matches!(
        token,
        DoubleTilde | DoubleTildeAsterisk | ExclamationMarkDoubleTilde | ExclamationMarkDoubleTildeAsterisk
    );
    is_regex || is_like || is_keyword(token, &[Keyword::OPERATOR])
}

/// Nothing but its `AND` ends the lower bound, so that may be a comparison.
fn between(parser: &mut Parser, subject: Box<Expr>, negated: bool) -> Result<Expr, ParserError> {
    let low = Box::new(parser.parse_subexpr(POSTGRES.prec_value(Precedence::And))?);
    parser.expect_keyword(Keyword::AND)?;
    let high = Box::new(parser.parse_subexpr(POSTGRES.prec_value(Precedence::Between))?);
    Ok(Expr::Between { expr: subject, negated, low, high })
}

/// The parser forgets the side of `trim(LEADING text, characters)`.
fn trim_of_one_side(parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
    let side = match parser.peek_tokens_ref().map(|next| &next.token) {
        [name, Token::LParen, Token::Word(side)] if is_keyword(name, &[Keyword::TRIM]) => {
            match side.keyword {
                Keyword::LEADING => TrimWhereField::Leading,
                Keyword::TRAILING => TrimWhereField::Trailing,
                _ => return None,
            }
        }
        _ => return None,
    };
    parser.advance_token();
    let mut call = parser.parse_trim_expr();
    if let Ok(Expr::Trim { trim_where, .. }) = &mut call {
        *trim_where = Some(side);
    }
    Some(call)
}

/// What follows `CASE WHEN`. It reads a chain of `ELSE CASE WHEN` in a loop, where the parser would recurse.
fn case_chain(parser: &mut Parser) -> Result<Expr, ParserError> {
    use Keyword::{CASE, ELSE, END, THEN, WHEN};
    let (mut outer, mut arms) = (Vec::new(), Vec::new());
    loop {
        let condition = parser.parse_expr()?;
        parser.expect_keyword(THEN)?;
        arms.push(CaseWhen { condition, result: parser.parse_expr()? });
        if parser.parse_keywords(&[ELSE, CASE, WHEN]) {
            outer.push(std::mem::take(&mut arms));
        } else if !parser.parse_keyword(WHEN) {
            break;
        }
    }
    let mut otherwise = parser.parse_keyword(ELSE).then(|| parser.parse_expr()).transpose()?;
    loop {
        let (case_token, end_token) = (AttachedToken::empty(), AttachedToken(parser.expect_keyword(END)?));
        let else_result = otherwise.map(Box::new);
        let mut value = Expr::Case { case_token, end_token, operand: None, conditions: arms, else_result };
        let Some(next) = outer.pop() else { return Ok(value) };
        // An inner one may be just the start of its `ELSE`.
        while let rank @ 1.. = parser.get_next_precedence()? {
            value = parser.parse_infix(value, rank)?;
        }
        (arms, otherwise) = (next, Some(value));
    }
}

macro_rules! as_postgres {
    ($(fn $name:ident($($argument:ident: $ty:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $ty),*) -> $result { POSTGRES.$name($($argument),*) })*
    };
}

/// The dialect for cutting a text into tokens.
#[derive(Debug)]
pub(super) struct Lexical;

impl Dialect for Lexical {
    /// A sign or a comment ends an operator, as in `x>-1`. None of our operators goes on with one of these.
    fn is_custom_operator_part(&self, ch: char) -> bool {
        !matches!(ch, '+' | '-' | '/') && POSTGRES.is_custom_operator_part(ch)
    }

    as_postgres! {
        fn dialect() -> TypeId;
        fn is_delimited_identifier_start(ch: char) -> bool;
        fn is_identifier_start(ch: char) -> bool;
        fn is_identifier_part(ch: char) -> bool;
        fn supports_geometric_types() -> bool;
        fn supports_nested_comments() -> bool;
        fn supports_numeric_literal_underscores() -> bool;
        fn supports_string_escape_constant() -> bool;
        fn supports_unicode_string_literal() -> bool;
    }
}

impl Dialect for Bounded {
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        let Some(left) = self.attempts.get().checked_sub(1).filter(|_| host::checkpoint(0).is_ok()) else {
            return Some(Err(ParserError::RecursionLimitExceeded));
        };
        self.attempts.set(left);
        if let Some((op, precedence)) = prefix_operator(parser) {
            let operand = parser.parse_subexpr(self.prec_value(precedence));
            return Some(operand.map(|operand| Expr::UnaryOp { op, expr: Box::new(operand) }));
        }
        if parser.parse_keywords(&[Keyword::CASE, Keyword::WHEN]) {
            return Some(case_chain(parser));
        }
        if starts_qualified_interval(parser) {
            return Some(parser.expected("a string after INTERVAL", parser.peek_nth_token(1)));
        }
        name_interval(parser)
            .or_else(|| trim_of_one_side(parser))
            .or_else(|| starts_query(parser).then(|| parser.parse_query().map(Expr::Subquery)))
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        match is_other_operator(&parser.peek_token_ref().token) {
            true => Some(Ok(self.prec_value(Precedence::PgOther))),
            false => POSTGRES.get_next_precedence(parser),
        }
    }

    /// The parser would take all that follows `IS DISTINCT FROM` for its operand, an `AND` included.
    fn parse_infix(&self, parser: &mut Parser, left: &Expr, rank: u8) -> Option<Result<Expr, ParserError>> {
        use Keyword::{BETWEEN, DISTINCT, FROM, IS, NOT};
        let left = || self.copy(left);
        let test = match () {
            () if take_spelled_operator(parser) => {
                return Some(left().and_then(|left| parser.parse_infix(*left, rank)));
            }
            () if let Some(negated) = take_start_of_list(parser) => {
                return Some(left().and_then(|left| rest_of_list(parser, left, negated)));
            }
            () if let Some((op, chain)) = take_start_of_networks(parser) => {
                return Some(with_each_network(parser, left, op, chain));
            }
            () if parser.parse_keyword(BETWEEN) => {
                return Some(left().and_then(|left| between(parser, left, false)));
            }
            () if parser.parse_keywords(&[NOT, BETWEEN]) => {
                return Some(left().and_then(|left| between(parser, left, true)));
            }
            () if parser.parse_keywords(&[IS, DISTINCT, FROM]) => Expr::IsDistinctFrom,
            () if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) => Expr::IsNotDistinctFrom,
            () => return None,
        };
        let right = parser.parse_subexpr(self.prec_value(Precedence::Is));
        Some(right.and_then(|right| Ok(test(left()?, Box::new(right)))))
    }

    /// In `x::INT ARRAY` the last word is part of the type.
    fn is_select_item_alias(&self, explicit: bool, word: &Keyword, parser: &mut Parser) -> bool {
        explicit || *word != Keyword::ARRAY && self.is_column_alias(word, parser)
    }

    as_postgres! {
        fn dialect() -> TypeId;
        fn is_identifier_start(ch: char) -> bool;
        fn is_identifier_part(ch: char) -> bool;
        fn is_reserved_for_identifier(keyword: Keyword) -> bool;
        fn prec_value(precedence: Precedence) -> u8;
        fn allow_extract_single_quotes() -> bool;
        fn supports_array_typedef_with_brackets() -> bool;
        fn supports_bitwise_shift_operators() -> bool;
        fn supports_comma_separated_trim() -> bool;
        fn supports_empty_projections() -> bool;
        fn supports_filter_during_aggregation() -> bool;
        fn supports_group_by_expr() -> bool;
        fn supports_interval_options() -> bool;
        fn supports_notnull_operator() -> bool;
    }
}
