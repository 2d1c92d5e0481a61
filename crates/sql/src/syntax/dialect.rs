//! PostgreSQL's dialect, with a bound on backtracking.
//!
//! The parser tries some constructs twice, so ten nested ones that are wrong take it minutes to give up on.

use std::any::TypeId;
use std::cell::Cell;

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

#[derive(Debug)]
pub(super) struct Bounded {
    /// How many more times the parser may start on an expression.
    attempts: Cell<usize>,
}

impl Bounded {
    pub fn for_tokens(tokens: usize) -> Self {
        Self { attempts: Cell::new(1000 + 4 * tokens) }
    }
}

/// Whether the parser is just inside `((SELECT ...) UNION ...)`, which it would take for a value in parentheses.
fn starts_set_operation(parser: &Parser) -> bool {
    if parser.get_current_token().token != Token::LParen || parser.peek_token_ref().token != Token::LParen {
        return false;
    }
    let tokens = (parser.index()..).map(|index| &parser.token_at(index).token);
    let mut tokens = tokens.filter(|token| !matches!(token, Token::Whitespace(_)));
    let mut depth = 0;
    tokens.find(|token| {
        depth += i32::from(**token == Token::LParen) - i32::from(**token == Token::RParen);
        depth == 0 || **token == Token::EOF
    });
    use Keyword::{EXCEPT, FETCH, INTERSECT, LIMIT, OFFSET, UNION};
    matches!(tokens.next(), Some(Token::Word(word)) if matches!(word.keyword, UNION | INTERSECT | EXCEPT | LIMIT | OFFSET | FETCH))
}

macro_rules! as_postgres {
    ($(fn $name:ident($($argument:ident: $ty:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $ty),*) -> $result { POSTGRES.$name($($argument),*) })*
    };
}

impl Dialect for Bounded {
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        let Some(left) = self.attempts.get().checked_sub(1) else {
            return Some(Err(ParserError::RecursionLimitExceeded));
        };
        self.attempts.set(left);
        starts_set_operation(parser).then(|| parser.parse_query().map(Expr::Subquery))
    }

    /// The parser would take all that follows `IS DISTINCT FROM` for its operand, an `AND` included.
    fn parse_infix(&self, parser: &mut Parser, left: &Expr, _: u8) -> Option<Result<Expr, ParserError>> {
        use Keyword::{DISTINCT, FROM, IS, NOT};
        let test = match () {
            () if parser.parse_keywords(&[IS, DISTINCT, FROM]) => Expr::IsDistinctFrom,
            () if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) => Expr::IsNotDistinctFrom,
            () => return None,
        };
        let right = parser.parse_subexpr(self.prec_value(Precedence::Is));
        Some(right.map(|right| test(Box::new(left.clone()), Box::new(right))))
    }

    as_postgres! {
        fn dialect() -> TypeId;
        fn is_identifier_start(ch: char) -> bool;
        fn is_identifier_part(ch: char) -> bool;
        fn is_reserved_for_identifier(keyword: Keyword) -> bool;
        fn get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        fn prec_value(precedence: Precedence) -> u8;
        fn allow_extract_single_quotes() -> bool;
        fn supports_array_typedef_with_brackets() -> bool;
        fn supports_bitwise_shift_operators() -> bool;
        fn supports_comma_separated_trim() -> bool;
        fn supports_empty_projections() -> bool;
        fn supports_filter_during_aggregation() -> bool;
        fn supports_group_by_expr() -> bool;
        fn supports_notnull_operator() -> bool;
    }
}
